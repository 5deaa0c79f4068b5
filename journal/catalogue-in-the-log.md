# The catalogue in the control log

**Problem.** Which shows were on sale was worked out anew from bucket listings, gossip, stamps, marks, flags and wall clocks. Each wave of testers found another order of events that it got wrong ([unpublishing](unpublish.md) has the history).
It also grew with the catalogue: a sale by title listed the bucket, `shows` read three files a show, and each publish had origins read the stamp of every unpublished show.

**Decision.** `ShowCatalogue` is a part of the control log. `publish` and `unpublish` commit to it, and an origin commits the copies that it finds by itself. The storage only holds bytes.

## Which copy does an unpublishing cover?

A log orders only what reaches it, and `publish` must work with no node up. So a copy needs a name.

| Option | Outcome |
|---|---|
| A stamp with the last unpublishing's serial | Not built. A publisher that reaches nobody does not know the serial, so its new copy looks like an old one and is deleted |
| A random name in a new file | Not built. `tar` may bring that file last, and until then a new copy looks like a stampless one of version 0.3 |
| The date in `published`, with a random end | Chosen. Every release has written that file, so no format changes |

An unpublishing withdraws the dates that the catalogue knows, and origins delete only those. Any other copy returns only with evidence that it came later, and otherwise waits for `publish --keep` or `unpublish`.
The evidence is the operator's commit, a new prefix in a bucket, or in a folder the mark that an origin leaves once it has reported all that was there. The marks therefore stay, as one empty file for each unpublishing. To keep them in the log would need a name for each storage, and a publisher without a credential could not read them.

A returning copy must also be dated after every withdrawn one. That is the only use of a clock, and a wrong clock can only hold a copy back. Without it, a backup from before the upgrade would return by itself.

## A deleter that was paused

| Option | Outcome |
|---|---|
| Flags in the bucket, as before | Safe, but `publish` failed for as long as an origin was paused, and 15 minutes after a lost answer. A full bucket needed a second kind of flag |
| A conditional delete | Not built. The same show has the same ETags |
| A new prefix for every publish | Not built. A repair would upload the whole show again, and every URL would change |
| A new prefix after each unpublishing | Chosen. It is `<id>.<serial>`, so an upload can resume, and the catalogue refuses a publish under any earlier one |

Sites take the prefix from their copy of the log. A folder keeps the name `<id>`, since people copy by it: the deleter renames the show, reads its date again, and puts a new one back.

## Who commits a publish?

The first plan was that only origins propose, and the command nudges them. Then a publish with all origins down would end before it took effect. The second was that the command always commits. Then a show that is made in a studio would stop the sales of its title until it was copied in.
So the command commits unless every origin answers and none has the show. If an origin has found the copy first, the command's commit changes nothing, so that a publish does not take effect twice.
To learn whether a cluster runs, the command first waited for every node's health. An independent tester found that one silent registrar then cost 8 s, so the first answer now decides.

## Figures

The bucket is a stand-in in one Python process, which takes 25 ms a request and 150 ms a page. The nodes shared four cores of a busy machine.

| With 5,000 shows and 1,000 unpublished | Seconds |
|---|---|
| From an origin's start to its first sale by title, slowest of 9 | 3.6 |
| The same with an empty disk, slowest of 3 | 3.2 |
| The very first start, when the log knows none of the 6,000 shows, fastest of 3 | 9.0 |
| The same, slowest of 3 | 14.9 |
| `shows`, with the five pages listed in turn, slowest of 3 | 2.5 |
| `shows`, listed by the ids' 16 first digits at once, slowest of 6 | 1.9 |

The very first start reads two files of each show, and the stand-in answers about 1,000 requests a second. `lumen --version` alone takes 0.5 s there. 51 sales made no listing, and read each show's two small files once.

With 250 unpublished shows, a publish cost 1,000 listings and now costs 9 to 13. While a show is uploaded again, a sale of another took 2 s and now takes at most 0.11 s.

A bucket that takes 300 deletes a second is emptied of 8,404 files in 48 s, where 28 s is the limit. Each delete now sits out throttling, and each origin takes a random quarter of what is left before it lists again. Two origins sent 9,929 deletes that were accepted, where they used to send two for each file.

## Limits of S3

An ETag is not the MD5 under SSE-KMS or after a multipart copy. Each upload now carries its MD5 as metadata, which costs one `HEAD` where the ETag differs. A file that another tool wrote in such a way is sent once more.
An origin has 512 reads of a show under way, and 64 deletes. At 100 ms and 25 ms those stay under S3's rates for a prefix. A nearer bucket can still answer SlowDown. Neither was tried on Amazon's own service.

## What it costs

- A show that another tool copies into a bucket goes on sale within a minute, and not at the next sale.
- If no origin ran between an `unpublish` and a `publish` that reached no node, the operator must say that the copy is wanted.
- A publisher that reaches no node and finds no mark, as in a full bucket, may write under the old prefix while it is being deleted. That copy is never sold.
