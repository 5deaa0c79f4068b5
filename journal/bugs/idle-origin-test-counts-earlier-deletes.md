# The test of an idle origin counted an earlier test's listings

**Found by** runs of CI.

**How it showed.** `OddBucketIT.anIdleOriginListsNothingAndYetFindsOutThatItsKeyIsDead` now and then saw more than two listings.

**Cause,** by reading the code. Tests that refuse deletes ended once either origin had deleted the show. The other slept up to 15 s before its next try, and then listed the bucket at least twice.

**Fix.** After each test, the class waits until no origin reports a failing delete. No assertion has changed.
