# A node that is one entry behind fetches a whole snapshot

**Found by** an independent model tester of limits, as a lead.

**How it showed.** A follower whose source had just compacted its log fetched the whole state, however little it lacked. A member also wrote a new snapshot each time that it joined.

**Cause.** A compaction dropped every entry up to the snapshot. The Raft library was always started at the snapshot, so a member whose state was ahead of that had to take a new one.

**Fix.** `LogHistory` keeps the last entries before its snapshot in memory, up to the snapshot's own weight and 8 MB. The library starts at the member's applied state, and a log that has only grown is appended to.

**Cost.** Up to 8 MB of heap in a node with a large state.

**Test.** `LogSnapshotsTest.nodesThatAreALittleBehindASnapshotFetchOnlyEntries`.
