# Runs that the manual of 0.5.0 recounted

The manual now states each limit once, and links to its cause. These are the runs that it used to list beside them, on versions 0.3.0 to 0.5.0.

## Faults

In `region-collapse`, 4,070 viewers are on four edges of one core, and one crashes. Three runs at commit `ebb2f219` missed no deadline, with at most 2 dials a viewer. Quality was back 16 s after the edge's restart.

[On separate machines](conformance.md#the-fourth-and-fifth-rounds-at-ba0d5c28-and-1a43b0e8), five runs of commit `1a43b0e8` kept every promise, with 468,351 deadlines. Between them they had edges of two cores, lossy viewers, real video, and faults amid moves, a drain and an upgrade.

## Known misses

Promises 3 and 5, which set deadlines, fail in these cases.

- **Too little CPU.** [Newcomers start late](bugs/newcomers-wait-behind-sharp-tiles.md) where more come than an edge can shake hands with. On the kernel network of one idle machine of 32 cores, three runs each of `cold-join` and `region-collapse` missed nothing.
  On another, one run of each missed 1,481 and 2,249 deadlines, with 197 of 1,004 resumes late in the latter.
  In three runs of `twice-too-many`, 5,978 to 7,633 of the 8,000 viewers began to play on two edges of one core, and [none of those stalled](bugs/refusals-stall-the-admitted.md).
- **A narrow network.** A site notices, and sells fewer sharp tiles, but cannot do more where the base layers do not fit. Three runs of `narrow-network`, in which they just fit, missed 0, 0 and 3 deadlines. A [rush](bugs/narrow-network-misses.md) can miss more.
- **A fault in a viewer's first seconds.** Of 10,000 [random schedules](../docs/reference/simulator.md#random-fault-schedules) from seed 74,000,000, 26 [missed a deadline](bugs/fault-in-first-seconds.md), with waits of up to 2.0 s. In 22 of them the cores were at least 59 times slower than real ones. That holds for the Java player, which races its connects.
- **Slow and fading links.** Before version 0.5.0, on the two slow LTE traces, three runs had 18, 7 and 4 late base layers that the link could have carried. With steering and links of 2 Mbps on the packet network, three runs missed 7, 0 and 8.
  This version no longer fetches [a second copy](bugs/slow-link-two-copies.md) of the base layer over such a link, but those runs have not been repeated.

## Costs

On a busier one, the present edge took 1.3 to 1.5 cores more than the yardstick.

An earlier `kernel` run of nginx took 3.46 cores.

Sites now lower the level for such a bucket, which [has been measured](narrow-bucket.md) only on one machine. Sites of 10 Gbps do not fit these machines; at a fifth of their bytes, an earlier version broke promises 3 and 5.
