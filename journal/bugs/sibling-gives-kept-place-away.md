# At a site of several machines, a viewer who replaced its ticket lost its place

**Found by** an independent model tester of the core.

**How it showed.** With 11 playing and 5 waiting at two machines, one of a few who called `replaceTicket` was refused, and stalled.

**Cause.** Only its own machine knew of the [kept place](place-follows-the-socket.md). The sibling heard of one viewer fewer, and called the first in its own line.

**Fix.** A machine reports kept places as taken. It also keeps one when its own line is empty but the site is full, since somebody may wait at a sibling.

**Test.** `WaitingViewersTest.theOtherMachinesOfAFullSiteHearOfAKeptPlaceAsTaken`.
