# A repair in a folder that no origin serves exited with 0

**Found by** a model that listed the gaps of its own fixes.

**How it showed.** A show on sale was published again, on a machine that is no origin or without `--origin`. The status was 0, and the origins' copy stayed damaged.

**Cause.** The command knew that no origin had seen the new copy, and only printed a note.

**Fix.** The status is 3, unless an origin that has this folder is silent or still checking. Origins now also report the check of a copy that is on sale, or a long show's repair would fail by chance.

**Cost.** Making a show that is on sale again, in order to copy it to an origin, also ends with 3. The show is written all the same.

**Test.** `ServedCopyTest.aRepairInAFolderThatNoOriginServesFails`.
