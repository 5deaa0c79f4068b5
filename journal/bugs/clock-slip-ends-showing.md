# A clock that is briefly wrong ends a showing for good

**Found by** an independent model tester of showings.

**How it showed.** During the lobby, the origin's clock was an hour fast for 8 s. Those in the lobby were at the end from then on, while a newcomer played.

**Cause.** Both players jumped to the end at the first reckoning past it, and never looked again.

**Fix.** Whether a showing is over follows from the time, at each use. While it is, nothing is steered. No jump goes to the end, since an application leaves there.

**Cost.** A player that opens during the slip replays, and then holds its picture until the showing comes to it.

**Test.** `aClockThatIsBrieflyPastTheEndDoesNotEndTheShowing`, in `ShowingClockTest`.
