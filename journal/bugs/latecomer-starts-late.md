# A showing's latecomer starts late

**Found by** a simulation of `peak-region`, which broke 25 deadlines with no fault near them. Release 0.6.1 does the same.

**How it showed.** A routed viewer joined 0.12 s before a showing, and was to begin 2 s later, at position 1.88. It began at 2.0, and the checker also saw it pass over segment 1. Of viewers who join a running showing, about a third did so.

**Cause.** When a player first hears where the showing is, it jumps to the first whole segment that is over a second away. It did so whatever its own place was. After a dial of 0.3 s, that segment can lie behind the place at which the player was opened, and which its site was already sending. The peak has few such viewers, since all have joined when its premiere starts.

**Fix.** A player keeps a place that lies between the showing and that segment.

**What remains.** An application that opens its player at position 0 still waits for its dial and then 1 to 2 s.

**Test.** `LatecomersTest`.
