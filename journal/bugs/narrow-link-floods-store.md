# A store behind a narrow link is sent the same entries again and again

**Found by** an independent model tester of the trace stores, by reading. It is shown on the stores' logic, and not on real processes.

**How it showed.** Where one message of 256 kB took longer than 600 ms, a store that was catching up got megabytes twice, and statuses and new uploads waited behind them.

**Cause.** A store sent its whole window again after 600 ms without progress, whether the entries were lost or still on their way.

**Fix.** It sends them again only once the peer has echoed a status that followed them.

**Test.** `NarrowLinkTest`.
