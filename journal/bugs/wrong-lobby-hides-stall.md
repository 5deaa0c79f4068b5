# A clock that wrongly said "lobby" hid a stall

**Found by** the project's own seeded story of stepping clocks, when a new message drew its losses anew.

**How it showed.** A viewer had no picture for 3.7 s, and its `stats()` said 3.1 s.

**Cause.** Both players counted no stall while the showing's clock was before the start. A correction can put it there in mid-show, when a viewer may have no picture to hold.

**Fix.** The lobby excuses a wait only until play has begun.

**Tests.** `aLostPictureIsAStallThoughAWrongClockSaysThatTheShowingHasYetToStart`, in `ShowingClockTest`, and `ShowingStoryTest`.
