# Viewers on steady links of 2 Mbps stall in mid-play (open)

**Found by** the [release checks](../release-checks-0.7.md) of 0.7.0. [Late starts](../late-starts.md) has earlier, milder runs.

**How it shows.** 80 viewers with links of 2 Mbps watch for 25 s at two sites, with no fault, on `--network packet`. These runs took turns on five idle cores.

| Version | Missed deadlines | Of | Seconds stalled |
|---|---|---|---|
| 0.6.1 | 772 | 1,660 | 181 |
| 0.6.1 | 783 | 1,650 | 183 |
| `0165f810b` | 150 | 1,802 | 30 |
| `0165f810b` | 116 | 1,813 | 24 |

A run beside other work missed 159 of 1,800, and one of `e255be7b3` on six idle cores missed 12 of 1,832. The simulator misses none, and nor did one run on the `kernel` network, where TCP does not meet the viewer's rate.

**The cause is not known.** One viewer's record was read. Its base layers came every 1.1 to 1.3 s, all from one site, while beats on the same connection were hardly delayed. So its link seems to have had no queue, and the site or its TCP sent too slowly. The shapers dropped no packet.

**Test.** None; it needs real sockets. This scenario repeats it, with `lumen run FILE --network packet`:

```yaml
name: slow-links
seed: 1001
duration_s: 25
generate: {site_viewers: [60, 20], site_link_mbps: [400], rtt_ms: [20, 120], link_mbps: [2], timing: spread, history: 0, show_seconds: 40}
```
