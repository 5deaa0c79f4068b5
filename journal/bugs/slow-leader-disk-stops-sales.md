# A leader with a slow disk stops sales for longer than a dead one

**Found by** an independent model tester of the map, the control log and trace stores under faults.

**How it showed.** About a tenth of the sales in 30 s got 503, and none succeeded for 2.7 to 4.6 s, though two registrars were well. To repeat it:

1. Delay each `fsync` and `fdatasync` of the control log's leader by 0.5 s, as with a preloaded library.
2. Start 20 private showings and sell five tickets a second.

The others elect a leader after 10 to 15 s. The same disk at a member that does not lead costs no sale.

**Cause,** from reading the code. `RaftStorage.flush` syncs on the log's only thread. A read takes several turns on that thread, each behind another sync, and so passes `LogReplica.READ_MS`. Heartbeats still leave between the syncs.

**Open.**
