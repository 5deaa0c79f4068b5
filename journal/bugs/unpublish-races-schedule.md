# `unpublish` deletes the show of a showing that is scheduled meanwhile

**Found by** an independent model tester of the core.

**How it showed.** An origin was paused for 2 s, which held `unpublish` between its check and its commit. A public showing was scheduled and sold in that time. The command exited with 0, and the showing stayed listed, with tickets for an unknown show.

**Cause.** `UnpublishCommand` checked the showings outside the control log. By reading, `ShowingOffice.planned` had the mirror gap. A later check would only narrow the race, so the log itself must refuse the second change.

**Fix.** Since 0.7.0 [each part checks the other](../format-gate.md#the-veto), and the rest of this page is history. The log's leader asks `ShowingGuard` before it stores either change. It vetoes a public showing of an unpublished show. It vetoes an unpublishing if a public showing of the title was scheduled after the index that the command read before its check, and the command then checks again. While the other change is stored but not applied, the try fails, and the proposer repeats it. A veto is stored under the change's id, so no other try can act later.

**Rejected.** A rule in the parts themselves: nodes of 0.6.0 would apply the same entry differently, and delete the files. They refuse a veto as they do any entry for an unknown part, so no format changes.

**Cost.** `unpublish` reads the log once more, and asks for the showings after its look at the storage instead of during it. The race remains while a registrar of 0.6.0 leads.

**Tests.** `ShowingRaceTest` races both changes in the simulated log, with slow disks and changes of leader. `WholeFilmTest.aShowingThatIsScheduledMeanwhileHoldsUpOnlyItsOwnVersion` covers the command.
