# A rush on a network that carries less than its stated link made base layers late

**Found by** the project's own runs; see [the network's rate](../network-rate.md#what-it-costs-and-what-it-cannot-do).

**How it showed.** When 40 viewers joined in a second behind a queue of 1 s, and their base layers took five sixths of the network, 4 of 24 simulated seeds missed 2 to 6 deadlines.

**Cause.** A site waited for a second round of 200 ms before it took the network for full. The queue grew meanwhile, and the last newcomers' TCP started slowly behind it.

**Fix.** While the audience grows by a twentieth in a round, one round with a queue on nine tenths of the paths is enough. None of 60 fresh seeds misses a deadline.

**Failed attempt.** The site backs off to the playing rate, which seemed to leave the network idle while base layer was urgent. Letting that go at 95% of the network's rate made 19 of the 24 seeds miss.

**Cost.** A small rush on mobile links may be taken for a full network by chance, which costs sharp tiles for a few seconds. That was not measured.

## Behind a queue that overflows

If the same crowd joined over 5 s behind a queue of 200 ms, 34 of 60 seeds missed a deadline. The last newcomers waited while most others held 3 s. The site sent by deadline, but TCP shared the network equally, and the newcomers' windows had met loss.

**Fix.** Where base layers take over 60% of a full network and some viewer behind a queue has under 1.9 s in hand, only viewers with under 2 s are served.

| Simulated, 40 fresh seeds | Seeds that miss | Misses | Mean, dB |
|---|---|---|---|
| Before | 23 | 106 | 30.97 |
| Sell no sharp tiles meanwhile | 23 | 106 | 30.96 |
| Also hold back full buffers, for a viewer under 1.2 s | 1 | 1 | 30.94 |
| The same under 1.5 s, in 60 other seeds | 2 | 2 | 30.79 |
| **Under 1.9 s, and only behind a queue,** in 30 of the 40 | 0 | 0 | 30.91 |

Without the test for a queue, 8% of random loss kept the rule on, which cost 2.4 dB. With it, that crowd's picture is as before.
 Seeing [standing queues](standing-queue-goes-unseen.md) sooner had not helped: 37 of 60 seeds missed.
The misses on separate machines and [behind a narrow bucket](../narrow-bucket.md) were not played again.

**Test.** `NarrowNetworkTest.aRushWhoseBaseLayersJustFitIsOnTime`, on those four seeds, and `soIsOneOfFiveSecondsBehindAQueueThatOverflows`.
