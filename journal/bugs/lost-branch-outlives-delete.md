# Chunks of a lost branch can outlive a later delete

**Found by** a model, while it worked out [named erasures](../named-erasures.md). An independent model tester of restores then found a simpler trigger. It is open, and new in 0.8.0: in the tester's history, 0.7.0 brings nothing back.

**How it shows.** The log is rebuilt, or a show is deleted, and viewers save chunks. The whole cluster is put back to before that, and the show's traces are deleted. The log is rebuilt once more, as after a power cut. Then a store starts on a folder from the branch that was given up, and its chunks are exported again.

**The simpler trigger** needs no power cut after the delete. Folders are copied nightly. On Tuesday the cluster is rebooted and rebuilt, and viewers save. All is put back to Monday, and the show's traces are deleted. One store then starts on Tuesday's folder, and asks for `lumen control rebuild`. After that it keeps Tuesday's chunks, and an export with another store down had 12 of them, with status 0.

**Cause.** The delete could not name their generation, since no running store held it. Without the last rebuild, the delete would cover them. But a folder of a lost branch also has that branch's log, so its store follows nothing until a rebuild. The disk's own return thus opens the run in which `Generations.coversUnnamed` no longer holds.

**Why it is open.** Another history leaves the same bytes. The show is deleted and all folders are copied. The cluster is put back to before the delete, viewers save, and it is then put forward to the copy, with one store left out. Those chunks came after the delete, and must stay. Only clocks tell the two apart, and a wrong clock would then erase saved traces. So the chunks are kept.

**What might mend the simpler trigger.** There the log still works when the disk returns, so the lost branch did end before the delete. A rebuild could note that it continues a working log, and a delete would keep its cover through such rebuilds. That changes the rebuild's entry and what members attest, and a mistake would erase saved chunks. It was weighed on paper, and not built.

**What to do.** Start a store with an empty folder rather than one from a branch that was given up, or delete the show's traces again afterwards.

**Test.** `LostBranchTest.aDeleteCoversThemAlsoAfterAFurtherRebuild`, and `aDeleteCoversThemAlsoIfTheDisksOwnReturnNeedsTheRebuild` on the real log. Both are marked as known bugs.
