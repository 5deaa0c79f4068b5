# A bucket's listing could leave a published show out

**Found by** a model's reading of the code, after the history check had found two such races.

**How it showed.** After one failed read of a show's manifest, a listing with status 200 lacked the show.

**Cause.** The listing kept the shows of which it remembered a whole reading. A read may fail, and news of an unpublishing clears all readings.

**Fix.** It now leaves out only what its own read has just shown to be missing or damaged, and goes by the catalogue for the rest.

**Test.** `LargeBucketTest.aPublishedShowIsListedThoughItsFirstReadFails`.
