# A replaced disk that returns erases chunks that were saved since

**Found by** a tester of the control plane, on real processes.

**How it showed.** All nodes but one store were put back to before two deletes of shows. That store began again on an empty folder, and four chunks were saved. When its own folder came back, the four were gone, and two chunks that a later delete had covered were exported again.

**Cause.** Tombstones pass between peers, so the old disk spread a delete that the log had lost. And the restored log gave its own next delete the same generation as the lost one, so the lost history's chunks counted as later.

**Fix.** A disk that was replaced exchanges nothing while it holds a delete of a show that the log lacks, and `status` asks for an empty folder. A delete raises the generation by a random step of up to 4,000, so two histories meet in about one case of 4,000.

Two wider rules were dropped on paper. If peers took no delete that their copy of the log lacks, a store cut off from the log could confirm nothing. If every disk that is ahead of the log stopped serving, a restore of the registrars alone would stop all saving. Only a replaced disk can meet chunks that were saved without it.

**Test.** `RebuiltClusterTest.aReplacedDiskWithADeleteThatTheLogHasLostErasesNothing`.
