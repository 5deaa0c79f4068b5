# An empty token file let anybody into the dashboard

**Found by** an independent model tester of monitoring.

**How it showed.** After a failed copy left the token file empty, an empty `Authorization` header read the fleet. At a node, an empty file of digests locked the operator out.

**Cause.** An empty file was read as the credential "", or as a list of none.

**Fix.** Both are refused, so a running dashboard or node keeps what it had. An empty file of metrics or tickets digests still means that none is accepted, since an operator may empty it to shut that credential out.

**Test.** `DashboardTest.anEmptyTokenFileAdmitsNobody`, `KeysTest.anEmptyFileOfTheOperatorsDigestsIsRefused`.
