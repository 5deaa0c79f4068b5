# After a restore, a cancelled showing's lost tickets worked again

**Found by** a model, by reading.

**How it showed.** Sell a showing's ticket after a backup, restore the image, cancel the showing, and schedule it again for the same time. The ticket played.

**Cause.** `TicketJudge.cancellation` compared the bare indexes of the scheduling and the sale.

**Fix.** It uses the same [order by epochs](restore-voids-revoke.md) as a revocation, and a ticket names the epoch of its showing's scheduling.

**Cost.** If the restore lost the showing too, scheduling it again never brings its tickets back. Before, that depended on which index was higher.

**Test.** `LostTicketStoriesTest.aCancelEndsItThoughTheShowingIsScheduledAgain`.
