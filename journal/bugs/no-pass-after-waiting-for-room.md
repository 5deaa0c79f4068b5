# A viewer that was let in when another left got no pass

**Found by** an independent model tester of the Java player.

**How it showed.** After a reset of its connection, a viewer whose ticket had expired meanwhile was refused for good.

The cause, fix and test are those of [a viewer that had to wait](no-pass-after-waiting.md).
