# One unreadable show stopped the publishing of every title

**Found by.** An independent model tester of the shows, who also foresaw the hang and the stopped sales from reading the code.

**How it showed.** One show's manifest gave a read error. Publishing any other title exited with 3, and so did publishing that show again to repair it. Version 0.4.0 did both. A show whose files hung would hang every publish, and one that no origin had ever read stopped every sale by title.

**Cause.** It was a regression, never released, from the fixes for [a slow clock](slow-clock-sells-old-version.md) and [an unreadable newest version](unreadable-newest-sells-old-version.md). They took any show that could not be read for a possible newest version of every title. Their entries recorded that as a cost, though the title or the date could mostly be had.

**Fix.** A show is ruled out by its title or by its date, whichever can be had.

- A publisher does not read a show that the nodes know by another title. If a manifest fails, it dates the new show after that show, whatever its title. It needs nothing of the show that it repairs.
- A publisher waits 5 s for another show's manifest or recipe, and 60 s for a date.
- An origin sells a title if the unreadable show's manifest has another title, or its date is earlier than that of the title's newest version.

**Not done.** To pass over every unreadable show would be simpler, but one from a fast clock would be sold in place of its successor once it could be read.

**Cost.** A publish still exits with 3, naming the show, if that show's date cannot be read and its title is the same or unknown. A sale by title is still status 503 while such a show may be the newest. The right order cannot be known then.

**Test.** `UnreadableShowTest`.
