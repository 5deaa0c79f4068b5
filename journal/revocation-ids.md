# A ticket names the revocations that it follows

**Problem.** A ticket carried the log's index at its sale, and a revocation ended the tickets with a lower one. A restored log uses indexes again, so 0.6.1 added epochs to tickets, a list of overwritten revocations, and notes of when each origin had run 0.6.0. Three known issues were left: [a lost ticket that `revoke` missed](bugs/revoke-misses-lost-old-ticket.md), [good tickets that were refused](bugs/old-origin-sells-dead-tickets.md), and [a leaked key that worked again](bugs/restored-keys-revive-leaked-key.md). The fix of each of the first two had caused the other.

## The rule

A ticket is revoked if it does not name the site's latest revocation under one of its keys. Nothing is compared by order, so no restore can make a revoked ticket play. A showing's ticket names its scheduling in the same list.

| Choice | Taken | Why |
|---|---|---|
| The id | The entry's index plus its epoch, which is random | The proposer need not know the format, and a retry through another node has nothing to agree on |
| An id for entries from before the gate | Their index | My first plan used the epoch there too. But a node that once loaded a snapshot of 0.6.0 knows fewer epochs than its neighbor, so an origin and a site would have named one revocation differently |
| Where the id is kept | A fourth word in the table's slot | A million revocations take 67 MB in place of 50. To compute it on demand was free, but a revocation that is handed back has an id from another log |
| Earlier ids | Eight for each key, in a second table of at most 350,000 | A map of lists would have needed about 150 bytes for each repeated key, with no bound below 1,500,000 |
| The claim | Base64url words, present even when empty | An empty list must differ from a ticket of 0.6.1. The 24 ids of the worst ticket take 256 characters, and would take 500 as numbers |

## Three things that the bare rule gets wrong

- **A dropped revocation.** An origin names nothing once a revocation has been dropped. A restore can bring it back, and it would then end that ticket. So a ticket also names the floor up to which revocations were dropped, with its epoch. That is the one use of epochs left in a new ticket.
- **A revocation that is handed back.** If the log has revoked the viewer again since, the lost id must not become the latest: a ticket that names it would outlive the newer revocation. It then gets a fresh id. The first design always did so, which also ended the replacement ticket that was sold right after the lost revocation. Now it keeps its id if it follows the log's latest.
- **Files of 0.5.0 that are handed in late** have no id that a ticket could have named. An existing test caught that. They come before every sale in the log.

## What it costs

A revocation that is handed back ends tickets that the restored log sold to that viewer, although they are later in real time. Nothing in the two logs can prove that order. A ticket survives eight lost revocations of its viewer, where epochs bore any number in up to eight terms. Both errors are on the safe side.

## Keys

Nodes used to infer a retirement from the key files that they lacked, which cannot work once key numbers have begun again. Now the command commits the ids. A dropped key leaves the files at once, so the command also keeps its id in `keys/origin/dropped-tickets`, and every later run commits that list again.

I tried to let sites refuse the tickets of any key that the log calls retired, and took it back. Release 0.6.1 also made that note at a node with another cluster's keys, and such a note would have ended good advance tickets.

A key that 0.6.1 dropped in a cluster with two series has no note, and is not in that file. So `upgrade finish` commits the older keys that the operator's folder holds, and no other older key works. The list only shrinks, and is handed back like any denial. The command refuses a folder that lacks a key with which an origin signs, since a stale list would end good tickets.

The list must not cover keys that are made later. Three ways to tell them apart were weighed on paper:

| Way | Fault |
|---|---|
| Drop the ids that the log knows and the folder lacks | The log does not know a key that 0.5.0 dropped, or one that a restore lost |
| Drop the keys that were made before the newest in force | A clock that is set back makes a new key dead |
| **New keys say `"use": "sig"`, which older releases left out** | A key that an older program makes after the upgrade is dead. Origins then refuse to sell with it, and say what to do |

The record of sales that a restore may have lost was four kinds of false expiry dates. It is now one typed entry for each origin and generation, with the same answers in the old tests' stories.
