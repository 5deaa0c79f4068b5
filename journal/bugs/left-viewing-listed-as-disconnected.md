# A viewing that ended just before a crash is listed as disconnected

**Found by** an independent model tester's load of random faults.

**How it showed.** A player closed 0.12 s before its site was killed. Its record had 18.2 s of play and ended with `disconnected`, not `left`. It was one of 237 viewings.

**Cause.** Ended viewings were written once a second. One that the site had ended with a goodbye waited for the next save of the open viewings, up to 5 s.

**Fix.** An ending wakes the thread that writes the records. Those that end while it writes share the next write. A goodbye rewrites the file of open viewings, which is large, so only the first of each second does that at once.

**Limit.** A site that dies between the player's last report and the end of that write has no such record. It is the same to the site as one that died just before the report.

**Cost.** Up to one sync for each viewing that ends, in place of one a second. While goodbyes keep coming, the open viewings are written up to twice a second.

**Test.** `ViewingsTest.anEndingIsSavedBeforeTheNextRound`.
