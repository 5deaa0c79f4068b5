# Unpublishing reported success and left a site's files

**Found by.** An independent model tester of the shows.

**How it showed.** The site's disk was read-only for a moment. The command exited with 0, and the files stayed for good.

**Cause.** The deletes were tried once, and their results were dropped.

**Fix.** The site checks that the files are gone, and tries again every 2 s. Until then it does not confirm, and its status names the failure.

**Test.** `WarmIT.filesThatCannotBeDeletedFailUnpublishingAndGoLater`.
