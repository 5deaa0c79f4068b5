# The dashboard refuses the metrics token

**Found by** an independent model tester of monitoring.

**How it showed.** A dashboard that ran from the whole keys folder answered 401 to the metrics token, which every node accepts.

**Cause.** It admitted only the one token with which it asks the nodes.

**Fix.** It admits the metrics token too, if its machine has that.

**Cost.** None.

**Test.** `DashboardTest.theTokenThatTheFormNamesIsAdmittedAndTheStorefrontsIsNot`.
