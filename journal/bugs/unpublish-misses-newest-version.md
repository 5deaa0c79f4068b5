# Unpublishing a title left its newest version on sale

**Found by.** An independent model tester of the shows.

**How it showed.** While the bucket was slow, `unpublish` exited with 0 and took down only the first version.

**Cause.** It trusted [a stale list](slow-bucket-sells-old-version.md).

**Fix.** Origins give no stale list. The command takes down what it found, and exits with 3 if a running origin did not list its shows, or has one whose title cannot be read.

**Test.** `OddBucketIT.aTitleIsNotSoldFromAnEarlierListing` and `aVersionThatCannotBeReadIsNeitherPassedOverNorCalledUnknown`.
