# Edges on few slow cores start viewers late (open)

**Found by** the project's own runs of `cold-join` and of failovers, on edges of one or two cores of a busy machine.

**How it shows.** Viewers who come in a rush get their first base layer after it is due, or resume over 3 s after a crash.

**Cause.** Handshakes queue for the CPU that also sends the base layers. See [the governor](../cpu-governor.md) and [cheap joins](../cheap-joins.md) for what has been tried; nothing new was tried for this entry.

**Test.** `ShortOfCpuStoriesTest.aColdRushAtASlowEdgeStartsOnTime` is expected to fail. It gives each core the work of 2,000 joins in 2 s on two cores of half the usual speed. At the usual speed the same rush misses no deadline in the simulator, and its last viewer is ready after 1.84 s of the 2 s.
