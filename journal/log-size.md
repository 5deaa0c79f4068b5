# Holding the largest control state

## The problem

The manual allows two million deleted viewers, 1,500,000 revocations, 50,000 showings, and set lists of 200 songs for 1,000 shows. Each limit had been tried alone. With far less than all of them, [every origin ended for good](bugs/full-control-state-ends-origins.md). No limit was to be lowered, and no format could change, since a cluster in that crash loop cannot reach the gate.

## Options

| Option | Outcome |
|---|---|
| Only a larger heap | Rejected on paper. A node held the state about five times, and wrote it on the log's thread, where a second of work costs an election |
| A budget in bytes for each part | Not built. It would refuse what the stated limits allow, and must wait for the gate. With packed bans the counts already bound the bytes of these four parts |
| No stored snapshot: write pieces on demand from a frozen state | Rejected on paper. The frozen copies would live for good, and a piece from the middle costs all before it |
| Snapshots outside the heap | Rejected on paper. They would be the same memory under another name |
| A scratch file, copied into the log | Rejected on paper. A member would copy 250 MB on the log's thread |
| **The snapshot's file becomes the log** | Built. The log's thread only appends the entries that came meanwhile, syncs and renames |

A part's `save` still writes to a stream, on the log's thread. It hands what is large to `StateImage.writeLater`. The bans only grow, so their count is their image. The notes are immutable records. The revocations are copied, which is 84 MB for a moment.

A snapshot of up to 8 MB stays on the heap, as before. So a usual follower still needs no disk to follow the log, and one whose disk fails keeps the blocks that it could not write. Each block has a CRC in memory, since other nodes now build their state from what a disk gives back.

A follower keeps its old state in use while it loads a fetched one. Two states do not fit 512 MB, so the ceiling of the heap rose all the same.

## Measured

All ten nodes of a new cluster ran under `lumen up` on four cores of a busy machine, with the script that filled them. A sale was asked for every 0.2 s. These are single runs.

| While it took | Longest time between two sales |
|---|---|
| 2,000,000 bans, in 108 s | 0.77 s, and 1.03 s in an earlier run |
| 1,499,000 refunds, in 66 s | 0.85 s |
| 50,000 showings, in 138 s | 0.53 s |
| The set lists of 999 shows, four times | 0.68 s |

There was no election, and no node ended. Origins and the site then had 297 MB alive, registrars 386 MB and a trace store 404 MB. The log files had 237 to 247 MB. The origins' processes peaked at 1.1 GB, and at 1.5 GB with a fetched snapshot.

| Node | Ready after |
|---|---|
| An origin that was paused, and had to fetch a snapshot | 11 s |
| An origin, restarted | 14 s |
| A site with an empty disk | 26 s |
| A registrar, restarted | 13 s |
| A registrar with an empty disk | 22 s |
| Seven nodes, restarted together, until the first sale | 43 s |

In that run the script's buyer showed a pause of 11 s, while the script itself searched a log of 1.5 million lines. A second run left that search out, and the showings too. Through the same fetches and single restarts, the longest time between two sales at the other origin was 0.31 s, and there was no election. While it took the bans and the refunds, that time was 0.91 and 0.96 s.

A cluster of 0.7.0 was filled with two million bans, and both origins ended with full heaps. On the same folders the new program was ready after 34 and 35 s, and sold. The registrars followed one by one, and one of them then started on 0.7.0 again, from a file that the new program had written.

## Wrong guesses

- The first plan left the Raft library alone. Its ring would have kept 920 MB of set lists in every member.
- A higher ceiling was taken to be free. Registrars with 385 MB alive reached 2.2 GB, so the serial collector seems to fill all that it may before it collects. An edge's ceiling therefore keeps within its share of the machine.

## Left

- The catalogue has no stated limit, and nothing bounds it in bytes.
- A command that reads the notes fetches those of all shows. At the limit `lumen about` took 8.9 s.
- A hand-back, a rebuild and a member's join still load a state on the log's thread. That node neither votes nor sells meanwhile. None but the join was run at this size.
- A fetch begins again if its source compacts meanwhile, which it does after 32 MB of changes.
