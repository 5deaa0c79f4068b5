# Swapping the only group for a new one forgets the deletes

**Found by** an independent model tester of the trace stores.

**How it showed.** The new group saved a deleted viewer, and an export called itself whole without the old chunks.

**Cause.** Only the stores knew which groups had run.

**Fix.** See [the renamed group](renamed-group-is-forgotten.md).

**Cost.** As there.

**Test.** `NotedTraceGroupsTest` and `StoreProceduresIT`.
