# A finished viewer lost the end of its trace to the waiting line

**Found by** an independent model tester of the players and the waiting line.

**How it showed.** At a full site with somebody in line, two trace stores crashed 12 s before a viewer's show ended, and came back 7 s after. The player stayed open, but the end of its trace was never saved. Version 0.6.0 saved it.

**Cause.** The site dismissed a viewer 3 s after the show's end, whatever had become of its uploads. Only a viewer with a place can upload, and the place had gone to the next in line.

**Fix.** The 3 s begin anew with each upload. Both players repeat an unsaved chunk at least every 2 s, so they stay until it is saved.

Uploads on a standby connection would free the place sooner. But they change the protocol, and would not help players that are already installed.

**Cost.** While the trace stores are down, finished viewers keep their places, as all did in 0.6.0.

**Test.** `WaitingViewersTest.aViewerAtTheEndStaysForAsLongAsItTriesToSaveItsTrace`.
