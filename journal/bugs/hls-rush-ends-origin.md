# A rush of HLS viewers ends an origin, or is cut off

**Found by** an independent model tester of limits.

**How it showed.** 3,000 viewers asked for their first segment together. The origin filled its heap, or cut viewers off.

**Cause.** Each answer took 256 KiB of heap before its turn to read, and nothing bounded their number. One that waited 3 s for a later turn was cut amid its body.

Two more causes showed once those were gone: 32 and 232 viewers were still cut off in two runs, and sales paused for 5.4 and 5.9 s. A player's next request can arrive before its last answer is counted as written. The port then took both for the largest that there can be, and closed connections once 820 were in that state. And a sale queued behind 3,000 checks of signatures, and behind all pieces that waited to be encrypted.

**Fix.** `PlainSender` sends up to 4,096 files, in pieces of 64 KiB outside the heap, and gives 503 past that. Playlists have 64 MiB of their own. A later piece waits 30 s for its turn, and nothing is read for a viewer who has gone. A reader waits in its turn until the socket's thread has caught up, and tickets are judged on half the cores. The first request that waits behind another counts with its real size. A bucket has twice the connections, so that viewers cannot hold them all.

In the two next runs all 3,000 got their segment, and the longest time between two sales was 0.5 s, with a sale asked for every 0.2 s.

**Cost.** Four times as many reads for a segment, and one more copy of each piece. The most that an origin can send of HLS was not measured before or after.

**Tests.** `PlainSenderTest` and `PortBoundsTest.thousandsWhoseNextRequestComesEarlyAreNotCutOff`. No test of the project covers the pause in sales.
