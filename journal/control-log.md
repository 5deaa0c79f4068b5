# The control log

**Problem.** Revocations and unpublishings spread by gossip, and were ordered by stamps and wall clocks. Three rounds of fixes each left a smaller wrong answer and more code, and none of it ran in a simulation.
They needed one order. It had to cost no new kind of node, port or setting, and to keep what the gossip did well: a revocation survived the loss of any disks but all. [docs/design/control.md](../docs/design/control.md) has the result.

## The library

| | Apache Ratis 3.2.0 | MicroRaft 0.9 |
|---|---|---|
| Jars | 21 MB | 0.2 MB |
| Transport | Its own gRPC or Netty server, with a port and TLS set-up of its own | An interface, so the cluster port and its mutual TLS serve |
| Clock and threads | Its own | Handed in, so it runs in a seeded simulation |
| Storage | Included | An interface; ours is one file of checksummed records |
| Upkeep | An Apache project with large users | A small project that still has releases |

MicroRaft was chosen for the second and third rows. Ratis was not run.

**Do not go below 0.9.** The plan named 0.7. Reading its source showed two ways to a wrong answer: a read could join a round of confirmations that had begun before it, and a leader counted acknowledgements from an earlier term. Both are mended in 0.9.

Three things in 0.9 needed care.

- Heartbeats are set in whole seconds, and the shortest safe timeout would have used up the 3 s. The library is handed a clock that runs five times as fast.
- A snapshot that is asked for soon after the last one moves the head of the library's ring of entries backwards, over empty slots. A later leader then fails as it reads them. The simulation found this after a rebuild. Now the library's snapshots are empty and only trim its ring, and the real ones are taken beside it.
- A leader finds a follower's last entry by going back one entry for each round trip. A member that is far behind copies the log by the followers' feed instead. That also replaced the library's own transfer of snapshots, so there is one way to move state.

## Old and empty disks

| Design | Verdict |
|---|---|
| Rejoin under a new identity, by Raft's change of members | The plan. It needs a leader, so it cannot serve when all three have rebooted, and it does not say how a member learns that its disk is old |
| Trust any disk that is not empty | Loses a confirmed change in the eighth seed of the simulation |
| Trust no disk: every start needs both peers | Safe, but with one member dead, a restart of another stops the log for good |
| Let followers vouch for a member | A change can be committed while every follower is cut off |
| **Every start copies the best log. It needs both peers unless the files are provably its own** | Chosen. Members keep their ids, and one path serves restarts, wipes, lag, failed disks and rebuilds |

A rollback cannot be seen in a disk's content. A restarted member and a rolled-back one look alike to the member that missed the change. So the proof comes from outside the content: inodes, change times and the boot's id.
The cost is that a rebooted member waits for both peers. The gap is a file system that is rolled back in place within one boot while a peer is silent. Followers then refuse the log if they have what it lost.

A mark in `/dev/shm` with the file's length would close that gap. It was not built, since a node would write outside its folder, and every restarted container would count as rebooted.

**Wrong guesses.**

- A follower with provably its own files was at first allowed to serve while the log was down. But `revoke` succeeds while a site is stopped, so that site would have admitted the ticket. Only a node that has caught up may vouch.
- The first sketch had a member seal its files as soon as it had copied a log. The others would then see two lost disks where there were three, and refuse. It seals once it hears a leader.
- Three copied disks were at first taken as they were. After a restore from a backup, that gives out indexes which sold tickets already carry. They now begin a new generation.
- The library ends itself after a failed write, and throws only on some paths. A member that missed this went on calling itself the leader. The simulation found it in its second seed.
- A member at first fed followers whenever it heard the leader. An independent model tester let one be dialed but not dial. It heard heartbeats and got no entries, and its site missed revocations for the whole cut. A member now sends followers away once it has lagged for 0.4 s, and the simulation has that fault.

Two empty members and one empty origin could at first found a log, so that a new cluster would work with a node missing. The same tester emptied three such nodes behind a cut. They founded a second cluster, and the intact nodes then told the operator to empty their folders.
Emptiness proves nothing, so founding now needs every node's answer, or a mark that only a new cluster's own keys folder has. Keeping the cluster's id with the keys was not chosen, because nodes cannot write to the operator's copy.

## Measurements

Three registrars as processes with TLS, and one origin's follower that proposed, shared three cores of a busy machine and its one disk. These are from one run. The code was still being compiled during its first rows.

| | Median, ms | 99th percentile, ms |
|---|---|---|
| A revocation, 300 in the log | 13.6 | 26.7 |
| A revocation, a million in the log | 3.9 | 11.7 |
| A read, 300 in the log | 8.3 | 18.3 |
| A read, a million in the log | 2.2 | 7.2 |

A million revocations, in changes of 100 with four under way, took 9.6 s for the first 100,000, 5.7 s for the second and 3.9 s for the last. The slowest change took 324 ms. Each node's folder then had 27 MB, and an empty site caught up in 1.3 s.
The registrars' longest collector pause was 62 ms, against a lease of 1,200 ms, so they keep the serial collector.

With that state, a change and a read after the leader was killed took 1.04, 1.05 and 1.03 s. After it was paused they took 1.24, 1.26 and 1.44 s.

## What the simulation can see

`LogFaultsTest` was run against the code with one mechanism taken out at a time.

| Taken out | First failing seed | What it saw |
|---|---|---|
| Distrust of a disk | 7 | A confirmed change in the wrong place |
| Copying the best log | 0 | The log stops |
| Remembered ids | 0 | A change acts twice |
| Confirming a read with a majority | 13 | A stale view |
| Syncing | 0 | The log stops |

With everything in, 700 further seeds from 1,000 on passed. Its disks are in memory, and its messages are not encoded. `LogFileTest`, `ControlServerTest` and `ControlLogIT` cover those.
