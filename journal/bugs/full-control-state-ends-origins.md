# Within its stated limits, the control state ends every origin for good

**Found by** an independent model tester of limits.

**How it showed.** At 1.3 of two million deleted viewers, or with 1,499,000 refunds and the longest set lists of 1,000 shows, every origin filled its heap at the same entry. It did so again at each start, since the snapshot that was due had never been saved. Large snapshots also seemed to cause elections.

**Cause.** Each part's limit was chosen alone, and a node held the state many times over. A ban took 170 bytes as objects. A node kept its last snapshot on the heap, and as many bytes of entries. It built the next in a growing array on the log's own thread, and copied that three times on the way to the disk. A member's Raft library also kept its last 20,000 changes, whatever their size.

**Fix.** [The decision](../log-size.md) has the design.

- A ban takes 44 bytes.
- The log's thread takes an image of the state, and another streams it into the next log file. Nodes fetch it from there, into a file of their own, and load it beside the log's thread.
- Entries are compacted at 32 MB at the latest, and the library's ring holds no changes.
- An origin's or an edge's heap may grow by 768 MB more, which holds two full states.
- A command asks each member for a view only once at a time. It used to repeat the question every 200 ms, and a view of all set lists takes 60 MB.

No format has changed, on disk or between nodes, so this works before the gate.

**Cost.** At the limits, a node writes 250 MB for every 32 MB of changes, where it was once for every 250. A follower that fetches a large snapshot waits for its disk. Drafts can take three snapshots' room on the disk for a while. The ceiling of an origin's heap is 1,280 MB, and was 512.

**Tests.** `LargeSnapshotTest`, `LogSnapshotsTest` and `ControlStateSizeTest`.
