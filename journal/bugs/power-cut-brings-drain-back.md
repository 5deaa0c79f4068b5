# An undone drain came back after a power cut

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** `drain --undo` succeeded, the machine lost power, and the site started drained.

**Cause.** The mark was deleted without a sync of its folder. New folders of small files were not synced either.

**Fix.** `AtomicFiles.delete` and `createFolders` sync the folder above.

**Test.** `DrainTest`, which reads the JVM's own record of syncs.
