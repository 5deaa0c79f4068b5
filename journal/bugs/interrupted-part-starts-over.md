# An interrupted part began again, and left its work for ever

**Found by** an independent model tester of films and their sale.

**How it showed.** Each interruption of `--part` left a hidden folder that no command named or deleted, and the next run encoded from the part's first second.

**Cause.** Runs of one part may overlap, so each worked in a folder with a random name.

**Fix.** A run holds a lock in its folder. The next takes over a folder whose lock is free, under a new name. `shows` names such folders in `parts`, and `unpublish` deletes them. Whole parts stay, since they may be a title's next version.

**Test.** `FilmPartsTest.anInterruptedPartGoesOnFromWhereItWas`.
