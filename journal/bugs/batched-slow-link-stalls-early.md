# A few viewers on slow links with batches still stall in their first seconds (open)

**Found by** the simulator, once it had such links, after [the lasting stall](second-site-halves-batched-slow-link.md) was fixed.

**How it shows.** Of 24 viewers whose links hand over every 102.4 ms, two miss 4 deadlines between them at 2 Mbps, and two miss 3 at 1.7 Mbps. All of these fall in the run's first 8 s, and the worst is 0.7 s late. Of 24 real players at 1.8 Mbps, two waited for under 0.1 s in their first 6 s.

With longer batches the stalls last. At 2.2 Mbps and 204.8 ms, 19 of 428 deadlines are missed, with 6.1 s of stalls, and one viewer still waits at 19 s of 20. An independent model reader found that, and did not trace its cause.

**The cause,** as far as the records were read. The player still reports such a link as far faster than it is, which is also the `mtp` of its viewing. Its site then leaves gaps of over 350 ms between messages, probably since it sizes its pieces by that rate. The player takes a gap for silence and asks a second site, and one segment in two copies costs more than a viewer has in hand so early. In the first 3 s the player also still trusts its bursts.

**What was tried.** To distrust bursts at a start too [made starts late](../judging-by-progress.md) on fast links with dropouts. To correct the reported rate, or the size of the site's pieces, has not been tried.

**Test.** `BatchedLinkTest.norInItsFirstSeconds` and `norInMidPlayIfItWakesForEverySecondBeacon`, which are expected to fail.
