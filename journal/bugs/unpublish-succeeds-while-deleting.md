# `unpublish` exited with 0 while a node was still deleting

**Found by** a model that checked the rule that status 0 means that nothing is left.

**How it showed.** A bucket took over 8 s to delete a show. The command named the origin, but exited with 0.

**Cause.** Of the work that nodes report as left, only a copy in doubt counted against the status.

**Fix.** Whatever an origin or a site reports as left gives status 3. The exception is the folder behind a link, which the cluster never deletes.

**Not chosen.** Asking the nodes again until they finish. Each request tells an origin that files without a date came before the command, so it could delete a copy that was begun meanwhile.

**Cost.** A script that unpublishes a large show must repeat the command to get status 0.

**Test.** `OddBucketIT.anUnpublishingFailsUntilItsFilesAreGone`.
