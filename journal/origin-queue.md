# A queue and a price at the origin

**Problem.** With [a window and a price at each site](narrow-origins.md), viewers still stalled at 1.3 to 2 times the base layers. No site can order another's fetches, and a player with a thin buffer had a second site fetch the same bytes.

All figures are single runs on a shared machine, whose load reached 70 during the last real runs. Scenarios and "times" are as on that page. *Stated* means that the origins have `link_mbps`.

## The design

- **`SendQueue`** starts answers one after another at the link's rate, by class and deadline. It does not interrupt one, so a slow reader holds nobody up, and an answer that is refused costs no read. Status 102 keeps a waiting site from giving up.
- **`SendPrice`** sets one price for all sites, which pings bring. Each request names the price at which it was bought, so the delay of that news does not mislead the estimate of demand.
- **The rate is stated,** as a site's is. An origin that learned it would know nothing in the first seconds, where most stalls were. That was not built.
- **Players wait.** A site says that a viewer's base layer waits for crowded sources, and the player neither blames it nor asks another that says the same. This replaced `SecondSourceGate`, which fetched segments that had long been played once its 4 s were over. Players of version 0.5.0 still ask.
- **`PathWidth`** measures each origin's path with trains of 1, 3 and 12 samples. The first window is what the paths carry in 50 ms, and at least one base layer with its index. It had been 0.3 s of a viewer's share, chosen knowing one seed.

## What each step gave

Simulated, at 1.3 times, each row on top of the last. Sites did not yet feed each other.

| Step | 32 on demand, stated: stalled s | Not stated: stalled s |
|---|---|---|
| The queue, seed 7 | 0 | 142 |
| Sites say "crowded" in place of the gate, seed 8 | 183 | 337 |
| Players do not blame such a site, and standbys hear at once, seeds 7 to 9 | 0 | 0 |

With owners, four viewers who joined within a second stalled for 27, 24 and 18 s, with 1.6 to 1.7 copies. A site went round an owner once the backlog had shrunk, just before its turn, and idle sites heard of the load only once a second.
With both mended, they stall for 0.4, 2.9 and 0 s. The two were not measured apart.
Waiting has two limits. It ends at the deadline unless the origins' queue is over a second long, since two hung owners in a row had made viewers 0.1 s late. For the same reason, owners in a row share one patience.
It also ends when a newcomer needs a base layer that the owner was told could wait for seconds, which had cost a viewer of random seed 108 a second.

The price, on a quarter of the long tail, where sites' own windows gave 33.5 dB:

| Rule | `worst5_db` |
|---|---|
| Sell 97% of the link, and ignore the backlog | 30.9 |
| Sell 95%, less half of what has stood in the queue for a second; average the origins' prices | 34.0 |
| **Less nine tenths of it** | 34.3 |
| Sell 88%, less half | 34.2 |
| Decide on tiles 500 ms ahead, not 800; less half | 33.6 |
| Smooth a rise of demand as well as a fall | 33.3 |

## Wrong guesses

| Guess | Result |
|---|---|
| With a queue, second fetches are harmless | 228 s stalled on seed 8, and none on seed 7 |
| A second site may fetch just one segment, when it is due | 308 s stalled against 142 |
| A measured first window gives `far-origin-on-demand` back its 36.57 dB | 35.96, against 36.35 with a window of one base layer. The worst seconds come in the rush, with the window at its largest. Random seed 1,268 did pass |
| One price for all sites lifts a small premiere | 33 to 34 dB with it or without. Only owners lifted it |

## Where it stands

With owners, and before the last mend above.

| Case | Times | Stated | Simulated, stalled s | Real, stalled s |
|---|---|---|---|---|
| 32 on demand | 1.3 | yes | 0 | 0.5 |
| 32 on demand | 1.3 | no | 0 | 450 |
| A small premiere | 1.3 | yes | 0 | 54 |
| A small premiere | 1.3 | no | 0 | 507 |
| The small premiere | 7.5 | yes | 0 | 0 |

At 1.3 times the simulator played three or four seeds of 32 viewers, and the real premiere had 48. Without a stated rate it had stalled for 225 s before this work, on a quieter machine; whether the rise is the code's was not found out.
At 7.5 times `worst5_db` is 36.0 simulated and 31.5 on real processes, with 1.1 and 1.7 copies. A quarter of the long tail has 34.3.

## Where to go on

[The next entry](narrow-origins-on-sockets.md) traces the real runs. A segment still has one deadline for all its tiles, which the last viewer to ask sets.
