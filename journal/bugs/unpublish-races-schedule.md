# `unpublish` deletes the show of a showing that is scheduled meanwhile

**Found by** an independent model tester of the core.

**How it showed.** An origin was paused for 2 s, which held `unpublish` between its check and its commit. A public showing was scheduled and sold in that time. The command exited with 0, and the showing stayed listed, with tickets for an unknown show.

**Cause.** `UnpublishCommand` checks the showings outside the control log. By reading, `ShowingOffice.planned` has the mirror gap. A later check would only narrow the race, so the log itself must refuse the second change.

**Open.** No fix has been tried, and no test shows it.
