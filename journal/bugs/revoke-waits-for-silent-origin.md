# A silent origin held a revocation up for 2 s

**Found by** the campaign's plan `withdrawals`, on 12 busy cores.

**How it showed.** A site served four viewers 10.2 to 11.2 s after their `revoke` or `unpublish` had begun, where 10 s are allowed. None was served after its command had ended.

**Cause.** Before they committed, both commands asked every origin whether it still ran 0.5.0, and waited 2 s for a silent one. Two of the four were committed together, 2.8 s after an origin had lost power, which fits that wait.
The other two began before that, on cores that ran the viewers up to 1.1 s late. Nothing here helps them.

**Fix.** The question is gone, since no cluster is upgraded from 0.5.0 while it runs. `unpublish` still asks the origins for their copies first.

**Cost.** None.

**Test.** `RevokeFirstTest`. It replaces the test of the refusal in `FullAnswersTest`.
