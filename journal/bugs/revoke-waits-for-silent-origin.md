# A silent origin held a revocation up for 2 s

**Found by** the campaign's plan `withdrawals`, on 12 busy cores.

**How it showed.** A site served four viewers 10.2 to 11.2 s after their `revoke` or `unpublish` had begun, where 10 s are allowed. None was served after its command had ended.

**Cause.** Before they committed, both commands asked every origin whether it still ran 0.5.0, and waited 2 s for a silent one. Two of the four were committed together, 2.8 s after an origin had lost power, which fits that wait.
The other two began before that, on cores that ran the viewers up to 1.1 s late. Nothing here helps them.

**Fix.** The question is gone, since no cluster is upgraded from 0.5.0 while it runs. In 0.6.1 `unpublish` still asked the origins for their copies first, and waited 4 s for a silent one.

**Fix in 0.7.0.** `unpublish` waits 0.5 s for that look, and then commits the versions that are on sale. What the look finds later goes in a second commit. `revoke` no longer reads the map before its commit either.

**What no code can change.** The 10 s include the start of the command's JVM, so a machine that is short of CPU can still miss them. That start [now takes half the CPU](../revoke-time.md), and fits on a fifth of a core.

**Cost.** If a version goes on sale between the commit and the end of the look, `unpublish` exits with 3 and says to repeat it.

**Test.** `RevokeFirstTest`. It replaces the test of the refusal in `FullAnswersTest`.
