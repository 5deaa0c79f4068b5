# A busy site could drop a viewer's *rest* or *start*

**Found by** a model that read the code.

**How it showed.** It was never seen in a run. With eleven messages waiting, the next was dropped, and a player sends these two only once. A bid could also replace one from before a *start*, and so overtake it.

**Cause.** `Mailbox` treated them like uploads, which are sent again.

**Fix.** They have places of their own, and a bid replaces only one of the same session.

**Test.** `MailboxTest.aFullMailboxStillTakesARestAndAStart` and `aBidDoesNotOvertakeAStart`.
