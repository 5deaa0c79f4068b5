# The first complete version

The mark was 2,000 viewers on one kernel-shaped 10 Gbps link, at real tile sizes, for 60 s: no stall,
no wrong tile, no clearing over 50 ms, and the shaper's counters in agreement with the viewers'.

`v0.1.0` is commit `cde634e`, the first to meet it. It already has TLS, seats and trace uploads.

```sh
./lumen run scenarios/reference-spread.yaml --out out/first
```

All processes shared 14 virtual cores of a 32-core AMD EPYC machine, whose other cores were busy with
builds. The site's cache was cold. These are all three 60 s runs up to the tag:

| | `d46cce5` | between, not committed | **`cde634e`** |
|---|---|---|---|
| Stalled, all viewers | 7,255 s | 0 | **0** |
| Wrong tiles | 0 of 1,969,769 | 0 of 2,453,360 | **0 of 2,427,342** |
| `clearing_ms` p99 / max | 44.3 / 335.9 | 24.4 / 63.5 | **17.8 / 33.5** |
| On the wire, Gbps; drops | 7.20; 0 | 9.65; 0 | **9.68; 0** |
| TCP payload: shaper; viewers, MB | 51,598; 50,879 | 69,122; 69,001 | **69,363; 69,162** |
| `worst5_db` / `mean_db` / `turn_db` | 20.38 / 34.14 / 33.13 | 36.34 / 37.69 / 37.41 | **36.31 / 37.71 / 37.37** |
| `turn_base_share` | 21.3% | 1.2% | **1.8%** |
| `regrant_ms` p99 / max | 8,559 / 9,518 | 77 / 163 | **90 / 282** |
| Edge: cores; peak RSS, MB | 3.44; 3,147 | 2.65; 2,807 | **2.82; 2,819** |
| The crowd's longest cycle, ms | 4,479 | 114 | **82** |

The first run failed in the crowd ([crowd.md](crowd.md)). The second missed the clearing limit, and the
auction was made faster before the third. The tag rests on one passing run, on a machine with noise.

Viewers read 0.29% less than the shaper passed. That share was 0.49% in a run of 20 s and 0.01% with 40
viewers, and was not traced; bytes unread when viewers close, and retransmissions, would both show there.

Left for later versions: the edge's CPU, `clearing_ms` p99, `regrant_ms` and `turn_base_share` were
all past their goals.

## Commit 07b547a against the first version

A full site for 30 s on an idle machine, before the edge paced its writes. These are all three runs of each version,
taken in turn. None had a stall, a broken promise or a dropped packet.

| Measure | Goal | Now | | `v0.1.0` |
|---|---|---|---|---|
| On the wire, Gbps | at least 9 | 9.70, 9.70, 9.69 | met | 9.71, 9.70, 9.70 |
| `worst5_db` | | 36.57, 36.57, 36.61 | | 36.12, 36.04, 36.24 |
| Edge CPU, cores | about 2.4 | 2.18, 2.39, 2.18 | met | 2.80, 2.58, 2.31 |
| Peak memory, MB; the cache is not yet full | | 1,707, 1,738, 1,703 | | 2,784, 2,782, 2,722 |
| `clearing_ms` p50 | | 3.2, 3.6, 3.2 | | 4.5, 4.5, 4.3 |
| `clearing_ms` p99 | 10 | 8.1, 9.0, 7.7 | met | 18.2, 13.5, 10.2 |
| `clearing_ms` max | under 50 | 13.6, 18.2, 11.8 | met | 35.8, 27.5, 23.4 |
| `regrant_ms` p50 | | 21, 23, 21 | | 27, 25, 23 |
| `regrant_ms` p99 | | 51, 59, 46 | | 65, 65, 50 |
| `regrant_ms` max | | 84, 107, 87 | | 118, 122, 97 |
| Ready to play, p99, ms | 1,000 | 218, 245, 209 | met | 300, 334, 263 |
