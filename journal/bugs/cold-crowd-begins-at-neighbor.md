# A small crowd's first viewers began at a neighbor

**Found by** `StagePlayIT`, as an ordinary user on two cores. It failed in two of five runs.

**How it showed.** One viewer failed over at the crash, where three had their home on that site. The others had left it although it had no fault, and the summary said that the crowd had run 0.5 s late.

**Cause.** A crowd of under 300 viewers does not rehearse. Its first dial loaded some 600 classes on the thread that plays all its viewers, in scored time. That took 0.5 s, and a player asks a neighbor after 0.6 s.
The run's start-up figures included the same delay.

**Wrong guess.** [A cold site](busy-machine-fails-run-test.md) was blamed before. The JVM's log shows that a site loads about 50 classes for its first welcome.

**Fix.** Before it says that it is ready, every crowd has one unscored viewer dial a socket of the crowd's own. The scenario's sites see nothing of that, and stay cold.

**Test.** `CrowdIT`.
