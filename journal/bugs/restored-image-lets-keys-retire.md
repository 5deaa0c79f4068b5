# After a restore from disk images, `retire-tickets` ended advance tickets

**Found by** the model that mended [the same for restored files](retire-after-restore-ends-advance-tickets.md), which listed it as a limit.

**How it showed.** An image has no record of a ticket that was sold after it. Unless the operator also ran `control rebuild --from`, the ticket's key could be retired before the ticket opened.

**Cause.** Keys were kept only in a new generation of the log, and an image begins none.

**Fix.** A member that finds no leader, and fewer than two members that can prove their disks their own, notes that in the log. Each origin then keeps its keys as after a rebuild. A restart of the processes within one boot notes nothing, and nor do reboots one at a time.

**Why it had been rejected.** It seemed that a cluster on one machine would never retire a key, since each reboot would keep it for another year. But a key that an origin had already replaced at the last such start cannot have signed since, so it is not kept again.

**Rejected.** To retire the key but let sites go on taking its lost tickets. Whoever has the key can sign a ticket that looks lost, so the command would only seem to have done its job.

**Cost.** Nothing can tell an image from a reboot, so a real reboot of all first registrars keeps the keys of that time for 373 days too. `--idle-s 0` still retires them at once.

**Tests.** `ControlLogIT.theSameAfterAStartFromDisksThatMayBeImages`, `LostSalesTest` and `LostTicketStoriesTest.membersThatOnlyRestartedKnowThatNothingIsLost`.
