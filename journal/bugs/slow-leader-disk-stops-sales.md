# A leader with a slow disk stops sales for longer than a dead one

**Found by** an independent model tester of the map, the control log and trace stores under faults.

**How it showed.** About a tenth of the sales in 30 s got 503, and none succeeded for 2.7 to 4.6 s, though two registrars were well. To repeat it:

1. Delay each `fsync` and `fdatasync` of the control log's leader by 0.5 s, as with a preloaded library.
2. Start 20 private showings and sell five tickets a second.

The others elect a leader after 10 to 15 s. The same disk at a member that does not lead costs no sale.

**Cause,** from reading the code. `RaftStorage.flush` syncs on the log's only thread. A read takes several turns on that thread, each behind another sync, and so passes `LogReplica.READ_MS`. Heartbeats still leave between the syncs.

**Fix.** After a step of 100 ms or more, the leader holds new changes back for 100 ms. The reads finish in that time, and the changes then share one sync. A fast disk never meets this.

**Rejected.** Having a slow leader step down: if all three disks are slow, the lead would go round, and an election might never end.

**Test.** `LogStoriesTest.readsGetThroughBetweenTheSyncsOfALeaderWithASlowDisk`. Without the fix it fails at syncs of 0.8 s, and not at 0.4 or 0.6 s.
