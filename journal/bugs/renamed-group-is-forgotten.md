# Giving the only group new ids forgets every trace and delete

**Found by** an independent model tester of the operator's tools.

**How it showed.** After one edit, export, backup and delete exited with 0 and found nothing, and a deleted viewer was saved.

**Cause.** Only the stores knew which groups had run.

**Fix.** `keys/public/trace-groups` names them too. `keys issue` refuses a file that has none of them, and stores that know no group neither save nor answer with such a file. `traces forget` takes a group off the list.

**Cost.** A keys folder of an earlier version is guarded from its next `keys issue`.

**Test.** `NotedTraceGroupsTest` and `DiskIdentityTest.storesThatKnowNoGroupDoNotBeginWhileTheKeysNameAnother`.
