# Two machines overbook their link as one wakes from a pause

**Found by** the random fault schedules, at commit c7bcf569. Of 10,000 from seed 2,900,000,000, 6,810 were played before the run's time limit, and 40 failed. 36 tame ones missed a base layer's deadline. In three wild ones (2,900,003,819, 2,900,005,693 and 2,900,008,983) the checker could not decide `traces`: a chunk was on no store, and it cannot tell which of two groups had it. In each, at least two stores of one group were wiped or rolled back, which would excuse the loss if the chunk was theirs. The last is this one.

**How it showed.** In wild schedule 2,900,002,027, the machines of `s1` had promised 23.659 Mbps on a link that carries 23.505. That was at 19.23 s, as a pause of `s1-2` ended. The schedule also edits the map.

**Open.** The cause is not traced, no fix has been tried, and it has not been shown on real processes.

**Test.** `OverbookedLinkTest` is expected to fail.
