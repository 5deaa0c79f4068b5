# A trace restore undoes a show's delete once the log was lost

**Found by** a tester of the control plane, on real processes.

**How it showed.** After the log was put back, or lost with all nodes, `traces delete --show` and then `traces restore` of an earlier backup brought all its chunks back, with status 0.

**Cause.** The backup named an era that this log had never heard of, and an unknown era counted as another cluster's, which no delete here has covered.

**Fix.** In a backup made in this cluster or with its keys, an unknown era is doubted if this log has deleted the show. The cost: after deleting what an older backup brought back, the newer one needs `--despite-delete`.

**Test.** `RestoreVerdictTest.anOwnBackupWhoseEraTheLogHasLostIsDoubtedAfterADelete`.
