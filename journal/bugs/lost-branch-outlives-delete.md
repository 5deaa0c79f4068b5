# Chunks of a lost branch can outlive a later delete

**Found by** a model, while it worked out [named erasures](../named-erasures.md). It is open.

**How it shows.** The log is rebuilt, or a show is deleted, and viewers save chunks. The whole cluster is put back to before that, and the show's traces are deleted. The log is rebuilt once more, as after a power cut. Then a store starts on a folder from the branch that was given up, and its chunks are exported again.

**Cause.** The delete could not name their generation, since no running store held it. Without the last rebuild, the delete would cover them.

**Why it is open.** Another history leaves the same bytes. The show is deleted and all folders are copied. The cluster is put back to before the delete, viewers save, and it is then put forward to the copy, with one store left out. Those chunks came after the delete, and must stay. Only clocks tell the two apart, and a wrong clock would then erase saved traces. So the chunks are kept.

**What to do.** Start a store with an empty folder rather than one from a branch that was given up, or delete the show's traces again afterwards.

**Test.** `LostBranchTest.aDeleteCoversThemAlsoAfterAFurtherRebuild`, which is marked as a known bug.
