# Two players of one viewer stop each other

**Found by** an independent model tester of the fixes for superseded players.

**How it showed.** A second player began at another site, and a second later the first one sought. The tester's script looks for viewers whose players have both stopped.

**Cause.** The first player's hedge displaced the second at its site, while the second's claim was still beating the first at the registrars.

**Fix.** A hedge is a *start*, which [supersedes nobody until it has bid](late-start-of-dead-player.md).

**Cost.** None is known.

**Test.** `StandbysTest.aStartSupersedesNobodyUntilItHasBid`.
