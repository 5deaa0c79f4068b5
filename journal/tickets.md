# Tickets

Passes and the origins' clocks are still as below. The gossip, and renewal, have given way to [the control log](revocations-in-the-log.md).

**Problem.** A site had each ticket renewed at an origin, and judged it by its own wall clock. With origins down for longer than a
ticket's life, a viewer on a fully warmed site was thrown out. So was one whose origin hung on another show's files, and one whose site's
clock was ahead or lacked the newest key. Nothing could be revoked.

## What replaces renewal

| Option | Why not, or why |
|---|---|
| Let a viewer that says it was displaced use an expired ticket | Anybody can say so |
| The origin signs a second, long ticket, sealed inside the first | Old sites would take it, but it doubles the signing, and does nothing for tickets that are already sold |
| A pass signed with the site's own key | It must carry the site's certificate, and a failover would pay for two P-256 checks a viewer |
| A pass with the ticket's claims, under a secret that sites share | The cheapest check, but any site could then sell viewings |
| **A pass that holds the ticket, under a shared secret** | One RSA check, as before, and one HMAC. The secret can only lengthen a real ticket |

The secret is a digest of the private ticket key. Every origin arrives at the same one, it needs no new key file, and it goes with its key.

Renewal could not go altogether. A site of 0.2.0 answers a pass with "bad ticket", on which a client of that version stops. So sites
renew while any site answers 404 for the access rules. That sighting is passed on between nodes, because a player remembers sites that are
not neighbors of its present one. Renewal used to sign with the newest key, which would have turned a forged ticket into a good one
between a rotation and the retirement. It now keeps the key.

The pass waits 3 s. At a byte scale of 0.02 it is about a quarter of a second of the slowest link, which the first base layer needs.

## Whose clock

An allowance for skew fails at a skew of hours, or makes short tickets long. A cluster time, such as the origins' median, needs three
origins. A ticket now names its origin, and is judged by that origin's clock as the site last heard it. A reading's age is counted from
the request, not the answer. Otherwise one that goes back and forth between two sites comes back looking newer, and runs slow by a
round trip in each exchange.

## Ordering a revocation and a sale

A time of issue against a time of revocation compares two machines' clocks. Instead a ticket carries the serial of the viewer's latest
revocation. The command proposes its wall clock as the serial, and goes higher if any node holds more: a wrong clock costs a second round.

The rules merge by taking the larger of each entry, so they need no leader or quorum, and a revocation works with all origins down.
Origins and sites alone were not enough holders: a lone site that was down during a revocation and starts while the origins are down
would serve from its cache. The first registrars, which a site needs anyway, keep a copy for that. At first a starting site gave up on the
others after 1.5 s and went by its disk. After a power failure it then served a viewer who had been revoked while it was down. It now sends
viewers on until it has heard somebody, which costs only the base layer of a site that could grant nothing.

An unpublished show must stay down at an origin that was away or is restored from a backup, and yet `publish` works on a folder, with no
cluster and no credential. Comparing `published` with the time of the command would trust two clocks. Origins leave a mark with the
serial in the folder, and the publisher copies it into the show.

## Retiring a key

One rule cannot serve both uses. A routine retirement must not end viewings, and one after a leak must. A retired key now stays in the
public file for passes only, and `--idle-s 0` drops it outright. Origins record the latest expiry under each key, because with sales in
advance the only safe bound without a record is a year.

## The hung show

Handlers run on virtual threads, and a blocked `open` holds its carrier. Four such requests silenced a 4-core origin. Reads now run on
platform threads, at most 64 for a show.

My first version handed each read from the request's virtual thread to such a thread, and copied through the heap. I guessed that it would
cost a tenth. It cost a third. Now the whole request runs on a platform thread, which reads into the socket's buffer. From `./lumen bench origin`,
three alternating runs of each:

| Version | Cores | Tile requests a second | Gbps of packs a core, median |
|---|---|---|---|
| 0.2.0 | 32, idle | 35,193, 32,651, 32,026 | 3.6 |
| Two threads a request | 32, idle | 21,508, 21,969, 18,857 | 2.6 |
| 0.2.0 | 8, beside other work | 19,285, 19,766, 11,620 | 7.5 |
| One platform thread | 8, beside other work | 15,140, 19,112, 15,816 | 7.1 |

The last pair is noisy: the new median is 18% lower for tiles, and inside the old range.

## Checked on real processes

| Trial | Result |
|---|---|
| Every origin and site replaced under two players of 0.2.0 with 8 s tickets, origins first and sites first; then both origins and a site killed | no viewing ended |
| An origin 5 hours ahead and a site 100 hours ahead, with 10 s tickets | a fresh ticket played, and an expired one was refused |
| From the start of `revoke` to the player's error, with both origins down | 2.1 s and 5.5 s, in two runs on a busy machine |
| From the start of `unpublish`, with one origin paused | 11.8 s with two lookups in a row, and 5.8 s with both at once |

## The rules in version 0.4.0

A ticket's times are on the wall clock of the origin that sold it. Sites hear each origin's time every 2 s, from it or from
a neighbor, and count on from there with a monotonic clock. So wall clocks need not agree. Keep the origins' clocks right
if you sell in advance. Certificates still need clocks that are right to within their validity.

The commands go to all origins and sites, and to the first group of registrars. Each of these nodes saves the change in
`<data>/<id>/access.json`, with a digest in place of the viewer's name. Every 2 s each also asks the origins, one of those
registrars, and its neighbors for what it has missed. A node that starts admits nobody until they have all answered, or
been silent for 1.5 s. A site also waits until it has heard an origin, a registrar, or a site that has. So a change survives on any one disk.

A site of version 0.2 refuses passes. While the cluster has one, and for five minutes after, sites have origins renew tickets
as that version does, with `POST /v1/tickets/renew`, and hand out a pass only if that fails. A renewed ticket keeps its key
and serials. An old site ignores `nbf`, and ends a revoked viewing only when the ticket expires.

Checking a ticket takes 59 µs and a pass 72 µs (`./lumen bench micro TicketBenchmark`, medians of three runs, two AMD EPYC cores).
