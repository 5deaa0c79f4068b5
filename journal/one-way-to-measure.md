# One way to measure

**The problem.** Changes were judged by pinned seeds, and a pinned seed says little. All of a node's messages drew their jitter and loss from one stream, so one more message changed every later draw.
The simulated edge therefore left out gossip unless a scenario needed it, and had no placement at all: it was wired by its own code, and no longer was the edge that runs.
The generator of schedules kept the rules of three releases for the ranges of seeds that tests named. The journal says six times that the harness of a comparison was not kept.

## What changed

| Before | Now |
|---|---|
| `EdgeServer` and `SiteProgram` each joined site, lease, cache and gossip | `SiteAssembly` does, for both. Every simulated edge gossips |
| A node had one stream of chance | A message's chance follows from its sender, receiver, kind and moment. A viewer has a stream for each site |
| A seed named a schedule | The 49 that tests and bugs name are files in `scenarios/schedules`. They were saved by the old generator, and each read back equal |
| A batch printed its first 20 failures | It counts them by cause, saves the counts, and prints a baseline's beside them |

A stream for each pair of nodes was the first idea. But one extra renewal would still shift all later draws of that pair, for good. A draw that depends on the moment falls back into step at the next tick.

The checker keeps five examples of each promise, and causes are read from those. A play with more misses than examples counts as a stall in mid-play too, so that none can hide among late starts.

The saved files keep each schedule, but not its old draws. To see a failure exactly as a bug file tells it, play its seed at commit `06140673`.

## What the new draws found

Five of the simulator's 484 tests failed. No seed was changed.

| Test | Finding | Outcome |
|---|---|---|
| Loss of 8% is not taken for a full network | The product. With only base layers being sent, the measured rate wanders 9% below their rate, and each dip below 5% restarted the 2.5 s after which loss counts as usual. The site then sold nothing for about 9 s and not 3: in 2 of 8 seeds at `06140673`, and 6 of 12 with the new draws | The margin is 10%, as it is above. 0 of 12 fail. Taking the mean loss for the usual one, the first guess, changed nothing |
| Warming costs viewers at most 0.1 dB | The product. Answers that nobody waited for took the same 3% of a full link as due ones. It cost 0.12 dB | They take 1%, and cost 0.02 dB |
| A machine's graceful restart keeps viewers in the site | The product, in 4 of 8 seeds at `06140673` | [A bug file](bugs/drained-viewers-leave-the-site.md), and a test of ten seeds |
| Nobody notices a lull | The simulated viewer. A try for home that fell into a lull left 21 ms late | A lull ends when that try is due |
| A paused viewer gets no grant after 0.2 s | The test. A still picture is sharpened on purpose, which took 1.6 s on a full link | The bound stays on a link with room, and the full link has its own |

## Benchmarks that left

Their questions are settled, and their figures are in this journal. Commit `06140673` has them all: `lumen bench claims`, `peers`, `purge`, `fetched-bytes`, `variants`, `evictions` and `fan-out`.
`fan-out` imitated a site a third time; `scenarios/narrow/premiere.yaml` asks its question of real edges. Two of their figures stood in the manual. A bucket sent 1.24 copies of a premiere to 120 cold caches in one process, on 8 busy cores. Erasing a viewer among 1.9 million chunks took 1.1 to 1.4 s on a busy machine.
