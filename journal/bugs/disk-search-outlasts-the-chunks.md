# The campaign searched a disk after all its chunks had expired

**Found by** the campaign's plan `erasure`, whose judge `purge` could not decide: "traces3: the search found no chunk at all".

**Cause.** The fault was the harness's. The plan keeps chunks for 60 s. After the last listing of viewings, the harness read its 400 MB record for 29 s, and then searched the live disks one after another. The searches ended 50, 66 and 86 s after that listing, and found about 10,400 chunks, 4,100 and none.

**Fix.** It first copies all three disks into memory, side by side, each as soon as its store has purged. Then it reads the record and searches the copies. The plan and the judge are unchanged, and expiry has less time to hide a chunk that a purge has missed.

**Rejected.** Three searches at once would still begin after the record is read, and race with expiry on a slower machine.

**Test.** `conformance/tests/test_remains.py`.
