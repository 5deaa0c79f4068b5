# Selling 200,000 tickets in ten seconds

**Problem.** 40,000 tickets took 18 s on five cores. Eight cores leave 400 us for each of 200,000 in 10 s, for signing and routing together. Sites of version 0.5.0 take only RS256, and the manual promised that format to storefronts.

One thread, one run each, in us:

| | Sign | Check |
|---|---|---|
| RS256, the JDK | 865 | 36 |
| RS256, OpenSSL 3.0 (`openssl speed`) | 287 | 19 |
| **RS256, AWS-LC** | 253 | 18 |
| ES256, the JDK | 128 | 435 |
| **ES256, AWS-LC** | 19 | 51 |

**The choice.** RS256 through AWS-LC was the first default, since nothing outside changes. One signature for a whole order, with a hash tree, would be cheaper still, but such a ticket is no JWT; it was not built.
Signing had half the cores. It now has all, at nice 10, so that it yields to health checks and tiles.

One real origin on eight cores, with four orders of 5,000 under way. Other work loaded the machine throughout, at a load of 25 to 45 on 32 cores in the last three rows.

| Fleet | Key | Seconds | CPU for a ticket, us | Slowest health check, ms |
|---|---|---|---|---|
| Before routing | RS256 | 9.8 | | 34 |
| Before routing, all 40 orders at once | RS256 | 9.2 | | 43 |
| 240 sites | RS256 | 13.3 | 387 | 205 |
| 240 sites, again | RS256 | 15.3 | 414 | 109 |
| 240 sites | ES256 | 8.5 | 112 | 114 |

The last three are `lumen bench rush`, whose health checks come from the process that also plays the 240 sites. A first run, in which builds took that process's cores, gave 16.8 s.

**A mistake.** ES256 kept under three cores busy. A choice took 42 us, mostly under one lock, and 200,000 of those are 8.4 s. The lock is now one for each site, and the arc cosine is a polynomial. The rows above are from before that. After it, at a load of about 50, RS256 took 14.0 s and ES256 5.6 s, with slowest health checks of 283 and 115 ms.

**Why health checks were slow.** The logs of the collectors showed two causes. The benchmark's own JVM, which also plays 240 sites, paused for up to 131 ms, so the checks now come from a JVM of their own.
And the origin's serial collector had a young generation of 10 MB: it stopped 366 times, for 1.5 s in all, and once for 80 ms. Origins now use G1.

Afterwards, with 48 sites and on a loaded machine, one run took 12.6 s at 437 us a ticket, and its slowest health check 22 ms.

On another, idle machine, with 240 sites and three alternating runs each:

| Collector | Seconds | CPU for a ticket, us | Slowest health check, ms |
|---|---|---|---|
| Serial | 22.3 to 25.4 | 822 to 921 | 71 to 74 |
| **G1** | 21.5 to 23.2 | 817 to 873 | 17 to 23 |

**RS256 misses the 10 s.** On one thread of the first machine, which has AVX-512 IFMA, a ticket takes 276 us to make and 15 us to route. Why the second machine needs three times that was not found out.

**So a new cluster gets ES256.** Of the 400 us that a ticket may take, an RSA signature is 253 at best, which makes 6.3 s before any other work. An ES256 signature is 19 us, or 0.5 s.
A cluster that 0.5.0 made keeps RS256, through rotations too, so its tickets, nodes and storefront notice nothing. The cost is at the sites: a check takes 51 us for 36, and each loads AWS-LC as it starts.

**Not done.** Sites check tickets on their handshake threads, as they did.
