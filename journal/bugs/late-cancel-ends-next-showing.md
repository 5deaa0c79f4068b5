# One `showing cancel` ends the next showing too, or denies that it worked

**Found by** an independent model tester of the control log. The false denial was a known issue.

**How it showed.** An origin was paused with a cancel in its socket. The command went on to the other origin, and the operator scheduled the name anew and sold tickets. When the first origin resumed, it cancelled the new showing. And if the first origin's answer was lost, the second said that there was no such showing.

**Cause.** The log applies a change once by its id, but each origin drew its own.

**Fix.** The command draws the id, with the index that goes with it, and sends both to every origin. An origin that is about to refuse a try first spends the id on a change that does nothing. So it hears if an earlier try has acted, and otherwise no later one will. `schedule` does the same. If no origin answers, the command says that the change may still take effect.

**Rejected.** A cancel that names the showing's start would change what the entry does, and members of 0.6.0 would disagree. The id goes in the query, since an origin of 0.6.0 refuses unknown names in a body.

**Cost.** One read of the log, so the command must reach the registrars.

**Tests.** `ShowingOfficeTest.everyTryOfACancelSucceedsAndNoneEndsTheNextShowing` and `aLateTryOfACancelThatFoundNothingEndsNothing`.
