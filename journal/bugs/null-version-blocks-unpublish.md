# Unpublishing deleted nothing with the rights that the manual asks for

**Found by.** An independent model tester of the shows.

**How it showed.** A bucket that never kept versions refused each delete that named a version, and the show's files stayed.

**Cause.** Such a bucket lists each file with the version `null`, and the origin named that in its deletes. Amazon's reference for DeleteObject has a right of its own for versions, and says that a plain delete is final in a bucket that keeps none.

**Fix.** Unless the flag's write returned a version, the origin deletes plainly first. It then deletes by version only what is still listed, as in a bucket whose versioning is suspended.

**Test.** `BucketRemovalIT.aKeyThatMayNotNameVersionsDeletesTheShow`. A gateway enforces the rule; it was not run against Amazon.
