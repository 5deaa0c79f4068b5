# A viewer whose ticket is replaced loses her place at a full site

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Give a site `link_mbps: 2.2` and `capacity: 1`. Let one Java player play, 40 ms away, and a second wait in line. Call `replaceTicket` on the first with a fresh ticket. The second got her place, and she stalled in mid-show for 24 of the next 25 s. Without the call she did not stall.

**Cause.** `Player.replaceTicket` closes every connection before it has dialed the new one. The site frees the place, and keeps it for the head of its `WaitingLine`.

**Fix.** The site [keeps the place for 5 s](place-follows-the-socket.md), and the player dials that site first, even if it is not its home.

**Test.** `WaitingViewersTest.aViewerWhoReloadsKeepsItsPlace` and `FailoverTest.aNewTicketIsShownFirstWhereThePlayerHasItsPlace`.
