# Backups that undo no delete, and traces that expire

**Problem.** Three copies do not survive an operator's mistake or the loss of a whole group, and an export cannot be read back. A backup
brings its own fault: it holds viewers who have since asked to be deleted. And traces could only grow, by 63 GB a show.

## What a restore knows

| The delete came | Stores are the same | Stores are empty |
|---|---|---|
| Before the backup | in the backup | in the backup |
| After it | in the stores | only in the operator's log |

The last cell needs a place outside the stores. I chose the keys folder, since no restore works without its credential, so it is the
one thing that must have survived. The access rules on origins and sites were the other choice. They are lost with the machines, and hold
digests of names, from which no tombstone can be made. A backup also adds the stores' deletes to the log, which covers other machines
up to then. What remains unknown is printed by every restore.

## Shows

A viewer's tombstone means the same in any cluster. A show's delete does not: it erases all generations below its own.

| Option | Outcome |
|---|---|
| Restore the show's delete like any tombstone | Not built. Rebuilt stores save in generation 0 until the restore, and it would erase all of that |
| Compare a chunk's generation with the highest delete | Not built. For the same reason, new chunks would look older than an old delete |
| **Leave a show out if anybody knows a delete of it that the backup does not** | Chunks go in under the stores' present generation, and old deletes as records that erase nothing |

That needs deletes to have names that never repeat, while rebuilt stores would count from 1 again. So a show's first generation is now drawn
from five million. Two lives of a cluster then collide about once in five million, and only if the log is missing too.

I first meant to log a delete before sending it. A backup that ran beside it would then have held both the chunks and the delete, and a restore would
have taken the chunks for newer. So the log marks a delete as done only afterwards. It notes the attempt too, so that a repeat goes above a
generation that one store may hold.

## Expiry

Chunks carry no date, and their format is released.

| Option | Outcome |
|---|---|
| Add a date to each entry | Not built. Old chunks would have none, and old stores could not forward new ones |
| Delete a show when its oldest chunk is due | Not built. It takes yesterday's chunks too |
| A tombstone for each viewing | Not built. Every store keeps every tombstone in memory, for good |
| Each store cuts the streams by its own clock | Not built. A clock that leaps a year ahead would pass its erasures on to its peers |
| **Each store votes by its own clock, and the second highest vote counts** | One wrong clock or cluster file deletes nothing (`ExpiryTest`) |

Cutting streams was [rejected for a show's delete](show-delete.md#a-delete-that-bans-nobody), since a chunk can lie in two. Here that seemed harmless: it went with the older. That [erased restored chunks](bugs/restored-chunks-on-one-store.md), so it now goes with the newer.
Stores leave their daily marks even with no setting, so turning it on later goes by true ages. The price is a purge a day, and about nine small tombstones a day for each group.

### Disks that are replaced

At first a store's marks lay only on its own disk. Once two of a group's disks had been replaced, as when it moves to new machines, the copied chunks counted their age anew,
and could stay for twice their time. The conformance suite's `expiry` showed it, with a setting of 43 s and three disks emptied: 121 of 299 chunks that were due were still on all three stores.

| Option | Outcome |
|---|---|
| Send marks along the streams, as votes go | Not built. Each would be a tombstone, and so a daily purge, even with no setting |
| Let a store with no marks follow one peer's vote | Not built. One wrong clock would then delete |
| **A store that starts asks both peers for their marks, and fills its gaps with what both say** | The same run left none of 299. It goes over HTTP, so an earlier release only fails to answer |

## Times

`./lumen bench waits traces`, on 14 cores that nothing else used, with a disk and memory that other work shared. Each command's time includes about 1.7 s for Java and TLS to start.

| Wait | 100,000 chunks, s | 1,000,000 chunks, s |
|---|---|---|
| `traces export` | 3.1 | 11.1 |
| `traces backup` | 3.2 | 12.3 |
| `traces restore`, onto empty stores | 5.9 | 36.8 |
| `traces delete --show`, with a store paused | 2.8 | 2.8 |
| Expiry, from its time until an export is empty | 11.3 | 151 |

The first three of the small column are medians of three runs, and the rest are single runs. A restore saves 27,000 chunks a second, where live uploads reach 39,000; it waits
for each batch so that they keep their place. Expiry erases at most 18,000 a second, and rests between purges. At the measured rates a show of 63 GB would take 12 minutes to back up, 35 to restore and 2.4 hours to expire.

The delete took 12 s before, since it asked a group's stores in turn. It now asks all at once, and gives the third 1 s to say that it is too old.
