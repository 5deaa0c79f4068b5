# Viewers on steady links of 2 Mbps stall in mid-play

**Found by** the [release checks](../release-checks-0.7.md) of 0.7.0. [Late starts](../late-starts.md) has earlier, milder runs.

**How it shows.** 80 viewers with links of 2 Mbps watch for 25 s at two sites, with no fault, on `--network packet`. These runs took turns on five idle cores.

| Version | Missed deadlines | Of | Seconds stalled |
|---|---|---|---|
| 0.6.1 | 772 | 1,660 | 181 |
| 0.6.1 | 783 | 1,650 | 183 |
| `0165f810b` | 150 | 1,802 | 30 |
| `0165f810b` | 116 | 1,813 | 24 |

A run beside other work missed 159 of 1,800, and one of `e255be7b3` on six idle cores missed 12 of 1,832. The simulator misses none, and nor did one run on the `kernel` network, where TCP does not meet the viewer's rate.

**A wrong guess.** One viewer's base layers came every 1.1 to 1.3 s, all from one site, while beats on the same connection were hardly delayed. So the site or its TCP seemed to send too slowly.

**The cause** was found by an independent model reviewer. The lab's connections did not tell their player that TLS hands over whole records, as the headset's and the browser's do. So a beat and a piece in one record were timed at 2 Gbps, which the viewing records gave as `mtp`. By that rate the player [kept a second site sending](second-site-halves-batched-slow-link.md), and each got half of the link.

**The fix.** The player was mended first, since real links with batches deceive it in the same way. `CrowdSocket` now states its records, and `EmulatedViewerLink` passes that on where the network applies the viewer's link. A link that is only emulated times each message by itself, so it needs no allowance.

With 16 such viewers, no record gives the link as over 200 Mbps any more. Two runs still missed 17 of 278 deadlines on two cores and 5 of 288 on three, which the whole cluster and the crowd shared. Those that the checker listed were late starts. The scenario below was not run again.

**What it costs.** Nothing in the product. Figures from the `packet` network with TLS may change, since sites now hear slow links' true rates.

**Tests.** `SimulatedViewerTest.aPlayerLearnsOfRecordsOnlyWhereTheNetworkAppliesItsLink`, and `BatchedLinkTest` for the stall. This scenario showed it on real sockets, with `lumen run FILE --network packet`:

```yaml
name: slow-links
seed: 1001
duration_s: 25
generate: {site_viewers: [60, 20], site_link_mbps: [400], rtt_ms: [20, 120], link_mbps: [2], timing: spread, history: 0, show_seconds: 40}
```
