# With a short lobby, viewers who came early miss the beginning

**Found by** an independent model tester of players' histories.

**Cause.** Players that wait for a ticket to open spread their dials over 2 s, so that a site is not rushed. A lobby could be shorter than that.

**Fix.** An origin refuses a lobby under 5 s.

**Rejected.** The same check in `Showing` itself would keep stored showings from loading.

**Test.** `ShowingOfficeTest.aLobbyLeavesTimeToDial`.
