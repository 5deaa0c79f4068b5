# Finished viewers kept their places, and a reload lost one

**Found by** an independent model tester of the viewer's page.

**How it showed.** At five full sites, two viewers still waited 90 s after the five that played had reached the end. A viewer who reloaded in mid-show went to the back of the line.

**Cause.** A place belonged to a connection. A player at the end goes on bidding, and a reload closes its socket.

**Fix.** While anybody waits, a site dismisses as many finished viewers as it needs. It says *idle* with another's counter, after which players of 0.6.0 too stay away until a seek. A viewer whose connection ends in mid-show stands at the head of the line for 5 s, and a reloaded page dials its last site first.

**Wrong first tries.** Keeping the place after every close made a waiter wait 5 s for a Java player that had left for good, which `FleetStoriesTest` caught. Such a player could have sent *rest*, but its record would then say that it had moved. Its last bid, which is paused and has no windows, already tells it apart.

**Cost.** A closed tab's place comes free 5 s later.

**Test.** `WaitingViewersTest`, and `BrowserWaitingIT` in Chromium.
