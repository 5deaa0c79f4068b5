# Two paused players displace each other for ever

**Found by** an independent model tester of the fixes for superseded players, by reading.

**How it showed.** A site keeps one session for a viewer, and told the loser of two paused players to reconnect. It did so with a higher counter, and displaced the other. Each turn cost a handshake and counted as a move.

**Cause.** A paused winner must stop nobody, and the only other answer was to come back.

**Fix.** That goodbye now names the winner's counter. A player that is paused or at the end, has its picture and has no trace to send, then stays away until it is resumed, seeks or leaves.

**Rejected.** If the site kept the paused session that it has, a hidden tab could keep a newly opened player from its first picture.

**Cost.** The picture of the player that stays away does not sharpen after a turn of the head. Players of earlier releases still take turns.

**Test.** `RivalPlayersTest.aPausedPlayerLeavesItsSiteToAnotherPausedOneUntilItIsResumed`.
