# An AV1 publish by root starved the nodes on its machine

**Found by** an independent model tester.

**How it showed.** Sales waited or failed, and a viewer lost its sharp tiles.

**Cause.** SVT-AV1 gives its threads the highest real-time priority when it may, and there is an encoder on each core.

**Fix.** ffmpeg is started through `prlimit` and `setpriv`, without that right. Each is tried once, since an ordinary user may not change the bounding set, and has no need to.

**Test.** `OrdinaryPriorityTest`.
