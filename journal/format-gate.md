# A gate for formats

## The problem

Up to 0.6.1 no stored form could change. Any node might run the last release, and a node skips an entry that it cannot read as "refused". So an old origin would have gone on selling a show that a new kind of entry had taken down.

We knew that this hurt from where new state had gone. Numbers were stored as expiry dates before 1970, options as the ids of edges that do not exist, and the log's ancestry inside the part on revocations. The one rule that spans two parts was a *veto* by the leader, stored as an entry for a part that does not exist, because 0.6.0 refused such an entry too. Each of those needed further rules, and `OriginReleases` existed only to track origins that went back to an old release.

## Options

| Option | Why or why not |
|---|---|
| Go on hiding new state in old fields | It is the cause. Every new owner of a fact in this release needs new entries |
| Stop the cluster to upgrade | An upgrade under a playing crowd is promised |
| Each node writes both forms until all are new | All old code stays, and both forms must agree under faults |
| The leader raises the format by itself once it has heard every node | A silent node blocks it for good, or is passed over unasked, and nobody gets a dry run of a step that erases |
| **One entry that the operator commits, and a freeze until then** | Chosen. New nodes need only *read* the old forms, so the code that wrote them goes in the same release |

The freeze costs publishing, deletes, public showings, warming and edits of the map for as long as the restarts take. Playing, selling and saving go on.

## How it is built

**The format is a part of the state,** `FormatGate`, which snapshots hold only past the gate. So a snapshot from before is one that 0.6.1 reads, and one from after makes 0.6.1 stop with "from a later release". The gate's entry forces a snapshot. Without that, a node that was put back on 0.6.1 would have replayed the entries and skipped the gate.

**A new log begins past the gate.** The entry that begins a leader's term had an unused field, which 0.6.1 leaves at 0, and which now has the leader's format. Only the log's very first entry is asked. We first thought of the mark that `init` leaves in the keys, but that is an inference from a file, and it differs between machines.

**A part gets the whole state in its constructor.** Passing it to `apply`, `save` and `load` would have changed three signatures in every part and test, for the two parts that need it.

**Callers state their format in the request's path.** Old nodes ignore that, and new ones refuse a caller without it past the gate. It is one check for every route of the log, Raft's own letters included.

**The upgrade has two entries, not one.** Imports use new kinds of change, so they come after the gate, and a command can die between. The second entry says that they are done, and until then the registrars' status names the command. Every step runs at every `finish`. That also covers data of 0.5.0 or earlier, over which a new log is founded with no gate at all.

**A command reads parts by one call,** a snapshot of only those parts after a linearizable read. Before, a command proposed a change that did nothing, or asked a route that existed for it alone.

## The veto

A public showing and the unpublishing of its show must not both succeed. The leader used to look at both parts, at its uncommitted entries and at an index that the command had read, and the command tried up to five times. Now each part looks at the other while it applies the change. The unpublishing carries its proposer's time, since whether a showing is over is the only thing that the state cannot tell.

Between a new leader and the end of the upgrade, only the *old* command can unpublish, and it is no longer vetoed. It still checks the showings first, so the race of a few seconds that 0.6.1 closed is open again for that command, during the upgrade alone.

## What was measured

Each began on a real 0.6.1, with the nodes on four cores.

| Run | Result |
|---|---|
| `run --upgrade-from`, `rolling-upgrade.yaml` cut to 70 viewers at a site of two machines and a site of one | No stall in 8,611 deadlines, and all 1,763 checks of traces held. `finish` ran while they played |
| The same scenario whole, with 600 viewers, on cores that builds were using too | The upgrade finished, but 237 of 73,692 deadlines were missed, from 3 s on. That is before the first restart, and the crowd ran 661 ms late, so it says nothing of the upgrade. It was not repeated on idle cores |
| The conformance stories `upgrade-folder` and `upgrade-bucket` | Every judge held. The least margin of a base layer was 1,701 ms, and advance tickets were judged as before |
| `finish` killed with SIGKILL nine times in a row, at 1.75 to 2.15 s, in seven different states of the log | The tenth run finished. Four good tickets played, three were refused, and a deleted viewer stayed deleted |
| All nodes put back on 0.6.1 before the gate, after a sale and a revocation by the new ones | The same seven tickets got the same answers |
| 0.6.1 started after the gate | An origin, a site and a registrar stop at the snapshot. A trace store starts, since it has no copy of the log |

## Old data

`ReleasedFoldersIT` opens the whole folder of a cluster that 0.2.0, 0.4.0, 0.5.0, 0.6.0 and 0.6.1 each really ran, 125 to 227 kB apiece. Tickets and certificates end, so the test sets its processes' clocks to an hour after the folder was written.

Its first check of the cache was that a site fetches nothing while viewers play. On a machine with a load of 170 the site fetched 37 kB that it had on disk, as it should when its disk is slow. The test now deletes the origins' segments instead.

## The second gate

Release 0.8 changes erasures, revocations, the catalogue and the snapshot's form, so it needed a gate again. The first one was a boolean, asked in about 50 places, and each of those means "0.7 or later".

| Option | Why or why not |
|---|---|
| A second boolean beside the first | Two names for one idea, and a third in the next release |
| Read the boolean as "the newest format" | A cluster of 0.7.0 would lose publishing and map edits for no reason, and its entries would be replayed in another way |
| **A type, `Format`, that each place names** | Chosen. A part is converted one step at a time, so a folder of 0.6.1 passes both gates in one entry |

The entry that 0.7.0 wrote must go on meaning "format 2" when it is replayed, so the new gate has a name of its own. The snapshot begins as 0.7.0's does, and that release therefore stops with "from a later release" and not with a parse error.

The freeze is smaller than the first: only what needs a new entry waits for `upgrade finish`.

One upgrade of a playing cluster of 0.7.0 was run: `rolling-upgrade.yaml` cut to 90 viewers, on four cores and the loopback network. All 11 nodes were upgraded and `finish` ran. No deadline of 11,076 was missed, and all 2,268 chunks were saved. The players were the new release's.
