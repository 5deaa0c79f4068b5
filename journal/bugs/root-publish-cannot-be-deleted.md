# A show that root had published could not be unpublished

**Found by** an independent model tester.

**How it showed.** The nodes ran as a user of their own. After `sudo lumen publish`, the files stayed for good, and that user could publish nothing.

**Cause.** The show and the folder's lock belonged to root.

**Fix.** Root is refused a folder of another user, and told whom to publish as.

**Test.** `PublishChecksTest`.
