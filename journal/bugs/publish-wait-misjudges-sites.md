# `publish --wait` gives up too early, or never

**Found by** a tester of the sites, on real processes.

**How it showed.** At a site of two machines with room for each base layer once, it exited at once with "Short of cache_disk_mb", and the site held the show 10 s later. If the show was replaced or unpublished meanwhile, it waited for ever.

**Cause.** An edge answered for its whole mirror, which is full as soon as the optional second copies do not fit. And the command took every site that was neither done nor full for one that fetches.

**Fix.** An edge answers for the show: whether its part of the site fits, and whether it still wants it.

**Test.** `BaseMirrorTest.aMachineLacksRoomOnlyIfItsPartOfTheSiteDoesNotFit`, and `MirrorIT`.
