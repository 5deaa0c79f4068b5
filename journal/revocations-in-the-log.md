# Revocations and sales in the control log

**Problem.** Revocations spread by gossip, with the operator's wall clock as their serial. An origin that had missed one sold dead tickets, so it began to date them; its clock could be wrong, so other nodes witnessed its start;
they could be wrong too, so `revoke` printed receipts. Each rule left a smaller case, and for three of those the bug files prove that no verdict can be right: two histories leave the same bytes at every node.
Every one of those proofs needs an origin that sells, or a revocation that acts, without a majority.

**Choice.** Give that up. A revocation acts once the log has committed it. A sale makes a linearizable read and carries its index, or gets 503. A ticket is revoked if its index is below the revocation's, and no clock is asked.

**Cost.** With two of the first three registrars down, nothing is sold or revoked. Before, origins sold alone, and a revocation acted wherever it arrived. Viewers still play, join and move.

## Numbering, and the upgrade

| Option | Why not, or why |
|---|---|
| Merge all `access.json` files into the first snapshot, and number above the highest | The log would wait for every site, or else a site that comes back late brings a higher serial, which ends tickets that were sold after it |
| A new claim, and two rules by a ticket's age | Sites of 0.5.0 read only `rev`, and would call a new ticket revoked during the rolling restart |
| **Serial = 2^50 + index** | Old serials are milliseconds, and stay below that until the year 37,000. So each node hands in its file whenever it starts, in any order, and old sites take new tickets |

A node renames its file only once the log has all of it. No site admits anybody until the log has its own file and those of two registrars, one of which has each revocation that 0.5.0 called saved.
Registrars are now upgraded first, since a new origin sells nothing without the log.

An independent model tester revoked in the middle of the restart. An old origin then sold tickets that were dead from the start, so the new command now changes nothing while one answers. The old command cannot end a new origin's tickets,
since nothing orders the two. New nodes refuse it, and it exits with 3 and says to repeat it with the new version.

We meant to delete `sold` and `up` altogether. But a ticket that 0.5.0 dated may open a year later, and would then be dead. No origin writes them now, and a site reads them in five lines, against the starts that the old files had witnessed.

A ticket also names its log. Without that, a cluster that had lost all its data but kept its keys would count from 1 again, and no revocation would reach the tickets from before.

An old file has no cluster id, only the ids of ticket keys. An earlier attempt discarded files of unknown keys, and so lost everything in a cluster whose keys had been made anew. Now such a file is taken from an origin or a registrar
while the log knows of no ticket, and from anybody once the log knows one of its keys. Otherwise it is left out, with a warning. A stranger's file that is the very first to arrive at an upgrade would still be taken.

## Dropping revocations

A revocation matters until the last ticket before it has ended: up to 366 days to open, 7 to begin, and 36 hours of passes.

| Option | Why not, or why |
|---|---|
| Drop it by the wall clock | A clock that goes back revives the ticket |
| Also refuse every ticket below the dropped serial (the *floor*) | Nothing revives. But one clock that jumps a year ahead, once, ends every advance ticket for good |
| Count hours on monotonic clocks instead | An origin whose clock was a month ahead at the sale thinks that the ticket opens a month sooner. Set right, it would lose that ticket early |
| Keep each for 375 counted days | Safe, but holds 200 times what tickets of an hour need |
| **The floor, raised only when the counted hours and the origins' slowest clock both allow it** | A sale that outlasts all earlier ones commits that first. The count stands still while the cluster is down, which only keeps a revocation longer |

A log that was rebuilt may have lost its last sales, so it keeps revocations for the longest time. One that was lost altogether cannot know of them, and ends the old log's tickets when it first drops a revocation.

`AccessStateTest` plays random sales, revocations, snapshots and clocks that are off by up to eleven years. A ticket can still end early if its origin's clock was far ahead at the sale, was set right, and all origins' clocks were far ahead again later.

## The rest

- **Ticket keys.** The secrets for passes and each key's last expiry are in the log, since they travelled in the gossip. The public keys stay in files: the operator copies the private ones anyway, and moving them would have added a second way.
- **Clocks** stay out of the log, since a reading is worth something only as it arrives. A site keeps its origins' clocks against the machine's time since boot, so a restart of its process loses nothing.
  After a reboot it takes only passes until it hears an origin or a neighbor. That replaces the registrars' recalled clocks, which no rule could make right.
- **Renewal** at origins went, since only sites of 0.2.0 needed it.
- **Signing** ran on the request's virtual thread and the common pool, and four orders of 5,000 held `/health` for 9 s. It now has about half the cores as threads of its own, and orders take turns in slices of 16.

## Measured

One origin, three registrars and a site ran as processes on four cores of a shared, loaded machine. One client committed revocations one after another, 1,000 for each row, and in batches of 100 between the rows.

| Revocations held | Median | 99th percentile |
|---|---|---|
| 1,000 | 18.7 ms | 37.7 ms |
| 3,000 | 16.2 ms | 28.8 ms |
| 1,001,000 | 15.8 ms | 27.0 ms |

Each quarter of the million took 39 to 44 s. Snapshots make the slowest commit grow, from 57 ms in the first quarter to 298 ms in the last. Each node then had 30 MB on disk, and a site with an empty disk was ready in 4.0 s.
At 1,493,000, near the limit, the median was 10 to 15 ms, and an origin ran in its usual heap of 512 MB. `RevocationBenchmark` measures the state alone.

With four orders of 5,000 tickets at an origin of two cores, `/health` took under 0.1 s.

A playing cluster of 0.5.0 was restarted node by node, and after each step both sites were shown up to 24 tickets and passes: in advance, revoked, revoked for one show, sold again, and sold between the steps. All got the right answer, and the viewer did not stall.
In the earlier order, with origins first, the answers were right too, but sales got 503 until the second registrar had restarted.
