# The sign-in form asks for a token that it refuses

**Found by** an independent model tester of monitoring.

**How it showed.** On a machine with only the metrics token, the form named `keys/operator/token`.

**Cause.** The text was older than the metrics credential.

**Fix.** It names the metrics token, which [now works everywhere](dashboard-refuses-metrics-token.md).

**Cost.** None.

**Test.** `DashboardTest.theTokenThatTheFormNamesIsAdmittedAndTheStorefrontsIsNot`.
