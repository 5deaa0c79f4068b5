# The storefront can fill the schedule for a year

**Found by** an independent model tester of the control log.

**How it showed.** After 50,000 private showings that start in a year, the operator could schedule nothing. Their names are random and unlisted, so they could not be cancelled either.

**Cause.** Both kinds had one limit.

**Fix.** An origin answers 503 to a private showing while 45,000 are not over. It takes at most 1,000 such requests at once, since those all see the same room.

**Rejected.** A quota in the log's own rule would change what stored entries do.

**Test.** `ShowingOfficeTest.privateShowingsThatAreNotOverLeaveRoomForTheOperators`.
