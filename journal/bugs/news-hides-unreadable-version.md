# News from a publisher let a sale pass over an unreadable version

**Found by** a run of CI.

**How it showed.** In `OddBucketIT.aVersionThatCannotBeReadIsNeitherPassedOverNorCalledUnknown`, an origin twice refused a sale, since a newer copy could not be read. It then sold the title's older version.

**Cause,** by reading the code. A publisher that reaches no node leaves news in the bucket, at which an origin forgets all its readings. Until the listing that followed had tried that copy again, the origin knew of none that was unreadable.

**Fix.** It keeps the readings that failed, which each listing repeats anyway.

**Test.** `StoredShowsTest.newsDoesNotHideThatACopyCannotBeRead`.
