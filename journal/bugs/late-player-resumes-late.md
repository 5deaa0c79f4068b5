# A player that is short of CPU resumes over 3 s after a crash

**Found by** the project's own runs: a crowd that ran 1.4 s late had [196 of 838 resumes over 3 s](../hedging.md#wrong-guesses).

**How it shows.** A thread that runs only every 0.6 to 1.25 s, with a standby ready, took 3.6 s or more in a unit test.

**Cause.** Lateness only ever made the player wait longer. It read the site's last word a turn late, and then allowed 950 ms of silence, although its standby had long said that the site was gone.
A standby with no room was asked at the last chance of a player that is on time.

**Fix.** A late player asks its standby as soon as that says that it has lost the site. It moves only once the site is silent too. It asks a standby with no room three of its delays before the last chance.

**Failed attempt.** Bringing the whole last chance forward made a late player dial a second site sooner, and handshakes are what such a device can least afford.

**Cost.** If only the link between two sites fails, a late player takes a segment from its standby for nothing. There are no more dials.

**What remains.** The news takes 0.4 s, and the player needs one turn to ask and one to read the answer. So turns of over 1.3 s can still miss the 3 s, unless a second site sends all the time.
A player with no standby, in the 2 to 6 s after a move, needs more turns. The crowd's run has not been repeated.

**Test.** `LatePlayerTest`, and the vectors that both players share. `soDoesOneWhoseTurnsTakeASecondAndAHalf` shows what remains, and is expected to fail.
