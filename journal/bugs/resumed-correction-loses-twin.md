# A correction that was resumed lost its twin

**Found by** an independent model tester of corrections and notes.

**How it showed.** A bucket failed while the AV1 twin of a correction was uploaded. The repeat exited with 0, and the title had no twin, and with a cut was cut twice.

**Cause.** The H.264 show was committed before the twin was made, and the repeat took that half for its source.

**Fix.** Both are stored first. One change, `Correct`, sells them with their notes. See [the decision](../versions-of-a-title.md).

**Cost.** The H.264 show goes on sale only once the twin is made. The change is a new kind of entry, so `publish` waits for `upgrade finish`.

**Test.** `CorrectionsIT.aCorrectionThatBreaksOffAtItsTwinSellsNothingUntilItIsRepeated`, `RandomVersionsTest`.
