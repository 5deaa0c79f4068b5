# A showing that never gets a picture has no stall

**Found by** an independent model tester of the fixes of players and the waiting line.

**How it showed.** Start a private showing of a show that the site lacks, and pause the only origin. Let a Java player and a page wait until 20 s after the start, and close them. Their records, the site's stall metrics and `stats()` all said 0 s of stall. With plain tickets, or on 0.6.0, each record said over 21 s.

**Cause.** Both players tell of no stall until a site has said when the showing starts: see `startUntold` in `PlayClock` and `playhead.js`. That takes a beat and a *showing start*, and a site sends neither before its welcome.

**Open.**
