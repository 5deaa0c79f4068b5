# A restore drops a show that was deleted only as a trial copy

**Found by** an independent model tester of restores, on real processes.

**How it showed.** A backup of one cluster was restored into a second as a trial, and deleted there. The restore of a later backup left the show out with status 0, and said that it "was deleted after the backup".

**Cause.** The second cluster listed the first one's era as erased, though the first was still saving in it. The same held for an era that a lost delete had ended, and in which a restored log went on.

**Fix.** A cluster holds another's era as a copy, under a name of its own. An erased copy puts the show in doubt: the restore names it, and exits with 3. A backup also lists the generations that rebuilds have opened, which a lost delete cannot have named.

**Cost.** After the loss of a whole cluster, a backup that was restored into its successor and deleted there is left out with status 3, where it was 0. Eras that release 0.7 restored keep their names.

**Test.** `UncertainErasTest.aDeleteOfATrialRestoreDoesNotCoverWhatTheFirstClusterSavesLater` and `aLostDeleteDoesNotCoverABackupOfWhatWasSavedAfterTheRebuild`.
