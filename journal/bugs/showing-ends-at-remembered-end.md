# A Java player says that a showing has ended before it has begun

**Found by** an independent model tester of the clients.

**How it showed.** An application opened a showing's ticket with `startAt` at the show's end, where the viewer had once left it. In 9 of 10 players `ended()` was true for a moment in the lobby, so the manual's loop left, and the viewer missed the showing.

**Cause.** The welcome gives the show's length before a beat gives the showing's clock. In between, the playhead stood at the end.

**Fix.** With a ticket for a showing, `ended()`, `state()` and the reports tell of no end until the showing has had a chance to place the playhead. The page needs no change, since it keeps position 0 for a show that has ended.

**Cost.** After a showing is over, a player that starts at the end says so one beat later.

**Test.** `ShowingClockTest.aKeptPlaceAtTheEndIsTheEndOnlyIfTheShowingIsOver`.
