# Single sales

**Problem.** A storefront sells one ticket an order, by title. With 1,000 shows, release 0.6.1 sold about 800 a second, since each order listed the folder. [Sale by commit](sale-by-commit.md) ended that. The next target has 17,000 joins a second, and asks 8,000 of an origin with four cores.

`lumen bench rush --tickets 1 --shows 1000 --orders 60000 --at-once 64 --rounds 4` has 240 sites and TLS, and checks every ticket. These are last rounds, with the origin on four cores. The buyers, the sites and the registrars shared six more.

| Build | Tickets a second | Origin's CPU for each, us | Three registrars', us |
|---|---|---|---|
| Before | 6,897 | 450 | 271 |
| With both changes below | 6,756 | 301 | 140 |

**A wrong guess** was that those rates were the origin's. It used three cores before and two after: the benchmark's own HTTP client had filled the others.

Before, a third of the origin's CPU went to signing threads, two thirds of that for routing; a third to the requests' virtual threads; and the rest to sockets and the log.

- **Reads are shared.** Every sale reads the log first, and reads were gathered for 1 ms, so a rush made a thousand a second. A read is now followed by a pause of 4 ms, and a lone sale does not wait at all. A sale still takes only a read that began after it, so it sees every confirmed revocation. A lease would save the reads altogether, but `revoke` would then have to wait for every origin's.
- **A single ticket is signed in place.** It went through a second virtual thread to a signing thread and back. Larger orders still do, since they must yield to health checks.

The two were not timed apart. The registrars' column is the first's alone.

With ten cores for the buyers and 192 orders under way, on another machine, five rounds gave these rates. The first is of cold code.

| Shows | Tickets a second | p99, ms | Origin's CPU for each in the last, us |
|---|---|---|---|
| 1,000 | 4,903, 8,994, 9,476, 10,094, 10,208 | 188, 51, 47, 42, 46 | 323 |
| 1 | 5,865, 10,827, 11,540, 11,270, 11,826 | 190, 37, 35, 34, 34 | 263 |

The catalogue costs 14%. Why was not measured; the router remembers which shows it has sent to each site, and that grows with them.

**Not done.** Routing weighs every site within 60 ms, at about 90 us a ticket. An answer leaves in three writes from another thread.

## The whole rush

Scenarios had every ticket beforehand. With `ticket_us`, a viewer buys its own as it joins, within its 2 s. The simulator queues orders at two origins for 100 us each, as measured above, and adds three round trips. A real crowd orders through a pool of 16 connections.

| Run | Joins a second | Ready, p50 and p99, ms | Missed |
|---|---|---|---|
| `join-rush.yaml`, simulated: 200,000 viewers | 17,000 | 341, 700 | No stall. The promises were not checked |
| Real, 1,000 viewers, on busy cores, with a cold storefront | 85 | 2,337, 2,966 | 1,016 deadlines |
| The same with a warm pool | 85 | 416, 1,466 | None |
| Real, 3,500 viewers at two sites, on ten idle cores | 300 | 1,264, 2,514 | 600 of 6,749 deadlines |
| `join-rush-tenth.yaml`, real: 20,000 viewers at six sites, on 32 idle cores | 1,700 | 2,389, 3,006 | 10,778 viewers had no picture when they left after 3 s |

**On one machine the real goal is missed.** In the last run the crowds ran up to 1.5 s late, and the edges used only 12 cores, so the rig is at least part of it. Each viewer makes two handshakes, one to be routed and one to play, and the crowd pays its side of both. Sales, handshakes and the crowd's own work were not timed apart; that comes first. A ticket's own list of sites would save the first handshake.

In the simulated run only 65% of the trace chunks were saved when it ended, after 14.5 s. Why was not looked into.

## On separate machines

Both scenarios were then played on separate machines, once each. **The runs' files were not kept,** so these results are as they were reported at the time, and cannot be checked again. Their times to a first picture, and the cause of the misses, are not known.

| Run | Joins a second | Result |
|---|---|---|
| `join-rush-tenth.yaml`, with the crowds on machines of their own | 1,700 | It passed |
| `machines/join-rush-whole.yaml` | 17,000 | 662 of 393,000 deadlines were missed |

That points to the crowd's lack of CPU as the cause of the tenth's failure on one machine.
