# A moved store and its old process both vote

**Found by** an independent model tester of the trace stores.

**How it showed.** A store was moved while its old process ran on. In a partition each saved with one peer: an export lacked saved chunks, and a deleted viewer heard saved.

**Cause.** Peers knew a store by its id alone.

**Fix.** A disk has an identity: a random id, mixed with the store's address and folder. A disk that does not hold its store's id claims it with a note, and each status says which disk the sender accepts. The new disk votes and serves reads once both peers accept it and it has what they had then. A process that loses the claim falls silent.

**Other ways and wrong guesses.** Stopping a store whose address changes in the file would miss a machine that never sees the new file. A random id alone would miss a folder that is copied.

**Cost.** One note for each new or moved disk. A store whose address or folder changes needs both peers before it saves, and both must be able to write the note.

**Test.** `DiskIdentityTest.theProcessThatAMoveLeftRunningSavesWithNobody`.
