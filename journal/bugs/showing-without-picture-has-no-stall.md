# A showing that never gets a picture has no stall

**Found by** an independent model tester of the fixes of players and the waiting line.

**How it showed.** Start a private showing of a show that the site lacks, and pause the only origin. Let a Java player and a page wait until 20 s after the start, and close them. Their records, the site's stall metrics and `stats()` all said 0 s of stall. With plain tickets, or on 0.6.0, each record said over 21 s.

**Cause.** Both players tell of no stall until a site has said when the showing starts: see `startUntold` in `PlayClock` and `playhead.js`. That takes a beat and a *showing start*, and a site sent neither before its welcome.

**Fix.** A site sends one beat and the start to a viewer that waits for the show or for a place, and both players read a beat that comes before the welcome. The start is sent again after the welcome, for clients that ignore the first. A player that knows the start but not the show's length can still seek, since the showing may be over.

To count every wait until the start is told was rejected. A slow way into the lobby would again reach the records as a stall, and a report cannot be taken back.

**Limit.** A player that no site answers at all cannot know the start, since it does not trust the device's clock. Its `stats()` count that wait once a site has answered.

**Cost.** Two small messages for each waiting or standby connection of a showing.

**Tests.** `aViewerWhomNoSiteWelcomesStallsFromTheShowingsStart`, in `ShowingClockTest`, and two in `WaitingViewersTest`.
