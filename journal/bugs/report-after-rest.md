# A site hangs up on a starting player for a "bad message"

**Found by** a model that traced late starts in the simulator.

**How it showed.** A newcomer let its slow first site go, and that site then said "a standby may only ask, or start to play". The player lost the connection, and counted a refusal towards stopping with a protocol error.

**Cause.** The site's call for reports crossed the player's *rest*. The player took it for the call of a site that keeps it waiting, and reported to what was now a standby.

**Fix.** Both players answer such a call only on a connection that still asks for base layer.

**Test.** `RestedReportTest`.
