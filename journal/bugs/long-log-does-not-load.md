# A rolling restart stops a large control log for good

**Found by** an independent model tester of the control log.

**How it showed.** After 36,000 private showings and 30,000 cancels, each restarted registrar said that it was ready and that its disk had failed. After the second restart nothing could be sold, and no further restart helped.

**Cause.** A snapshot was due only once the entries outweighed it, so a large state had any number of them. MicroRaft keeps entries in a ring of 27,000, and overwrites the first ones without a word when it is handed more at its start. It then ends itself as it applies them. The test of long logs had a small state, which was compacted long before.

**Fix.** The ring is sized for the stored log. That alone is the cure, and it also opens the logs that are already too long. Members also compact every 20,000 entries, so that the ring stays small and a member of 0.6.0 can copy their log.

**Rejected.** Compaction alone leaves stored logs unreadable, since a member does not know at its start which entries are committed.

**Cost.** A large state is written more often.

**Test.** `LogRestoreStoriesTest.aReleasedLogThatIsLongerThanTheLibrarysRingOpens`, on a file that a registrar of 0.6.0 wrote.
