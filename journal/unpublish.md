# Unpublishing, and real buckets

The [catalogue in the control log](catalogue-in-the-log.md) has replaced the stamps and flags below.

**Problem.** A show that was unpublished and published again while the origins were down was deleted when they started: only origins left
the mark that a publisher looked for. On a bucket, `unpublish` reported success before it had deleted anything, and left old versions.

## Which came last

| Option | Outcome |
|---|---|
| Marks alone, as before | Loses the new copy when no origin ran in between |
| The unpublishing command leaves the mark | Not built. It may run on a machine that cannot see the storage |
| Wall clocks alone | Not built. A publisher whose clock is ahead would make a show impossible to take down |
| **Each command goes above all that it can find, and no lower than its clock** | Clocks decide only if the two commands shared no node and no storage |

With the origins down, the command first read stamps only from the cluster's folder, so on a bucket a publisher's fast clock won. It now reads the bucket
and the origins' own folders too, and says so when it has found no copy.

A second race needs no outage: an origin reads an old stamp, a publisher writes a new one, and the origin deletes. In a folder the origin
renames first, reads the stamp again, and renames back if it lost. A bucket has no rename, so the origin raises a flag and the publisher waits for it.

## Buckets

Batch deletes need a checksum, and stores disagree on which. One DELETE for each file works everywhere; at 64 at once and 100 ms each, a
two-hour show should take 80 s.

One origin served ranges of 100 kB from a stand-in store that answers after 100 ms, to 720 requests at once. One run each, on 16 cores.

| | Reads a second | Mean time, ms | Failed in 6 s |
|---|---|---|---|
| A HEAD and a GET, 64 at once | 312 | 2,255 | 58 |
| One GET, 1,024 at once | 6,751 | 106 | 0 |

The second row is the limit of the load, not of the origin. The two changes were not measured apart; by arithmetic, the HEAD was a factor of two.
An idle origin listed the bucket for every status request, and every 2 s once a show had been unpublished. It now lists once a minute, and reads a byte in between.

## The rules in version 0.4.0

Each unpublishing has a serial and each copy a stamp, and
origins delete a copy whose stamp is lower, such as a restored one. Either command picks a number above those that it finds on the nodes and in
the storage, and no lower than its clock. So clocks order only two commands that reached neither.

| The store | What happens |
|---|---|
| Is slow | An origin makes one GET for each read, and up to 1,024 at once for a show |
| Throttles | `publish` tries each request for about 30 s. An origin tries three times, and then the site asks elsewhere |
| Redirects | The redirect is not followed. The error names the address or region to set |
| Keeps versions | `unpublish` deletes every version, with one request for each |
| Refuses the key | Origins are not ready, and say why |

An idle origin lists the bucket once a minute, and reads one byte every 6 s to check it. Each sale and each `lumen shows` lists it too.
