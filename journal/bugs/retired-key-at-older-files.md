# A retired key worked at a site with older key files (fixed)

**Found by** an independent model tester of restores. After `keys retire-tickets` had exited with 0, a site whose files had not been copied again admitted a ticket that was signed with the retired key.

**The cause.** Sites asked the log only whether a key was dropped, as a leaked one is. For a key that was retired in due course they asked only their files.

**The fix.** `TicketJudge` asks the log for both. Passes of a retired key go on, as before. It costs one look-up for each admission.

**Test.** `TicketJudgeTest.aKeyThatTheLogHasRetiredBeginsNoViewingAtASiteWithOlderFiles`.
