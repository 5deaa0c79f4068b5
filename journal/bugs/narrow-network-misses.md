# A rush on a network that carries less than its stated link made base layers late

**Found by** the project's own runs; see [the network's rate](../network-rate.md#what-it-costs-and-what-it-cannot-do).

**How it showed.** When 40 viewers joined in a second behind a queue of 1 s, and their base layers took five sixths of the network, 4 of 24 simulated seeds missed 2 to 6 deadlines.

**Cause.** A site waited for a second round of 200 ms before it took the network for full. The queue grew meanwhile, and the last newcomers' TCP started slowly behind it.

**Fix.** While the audience grows by a twentieth in a round, one round with a queue on nine tenths of the paths is enough. None of 60 fresh seeds misses a deadline.

**Failed attempt.** The site backs off to the playing rate, which seemed to leave the network idle while base layer was urgent. Letting that go at 95% of the network's rate made 19 of the 24 seeds miss.

**Cost.** A small rush on mobile links may be taken for a full network by chance, which costs sharp tiles for a few seconds. That was not measured.

**Open.** If the same crowd joins over 5 s behind a queue of 200 ms, which overflows, 34 of 60 seeds miss a deadline. In the seed that was looked at, the network delivered 28 and 35 segments in two seconds in which 40 were played, and two of the last newcomers waited. Most others held 3 s.
Seeing [standing queues](standing-queue-goes-unseen.md) sooner did not help: 37 seeds missed. The misses on separate machines and [behind a narrow bucket](../narrow-bucket.md) were not played again.

**Test.** `NarrowNetworkTest.aRushWhoseBaseLayersJustFitIsOnTime`, on those four seeds. `soIsOneOfFiveSecondsBehindAQueueThatOverflows` is marked as a known bug.
