# The manual's rehearsal of the upgrade from 0.6.0 could not start

**Found by** an independent model tester of the operator's tools.

**How it showed.** `run --upgrade-from` with the jar of 0.6.0 ended within seconds: "no such algorithm: EC".

**Cause.** The runner dropped the library path for the earlier build, whose jar once held its native libraries. Those of 0.6.0 lie beside the jar. The test's "earlier" jar is made from the tests' class path, which has them inside, so it passed.

**Fix.** The earlier build gets the folder `native` beside its jar, as its own launcher gives it.

**Test.** `UpgradeIT#nodesBeginOnTheEarlierJarAndARestartBringsThisOne` now checks that path. The project's tests have no jar of 0.6.0, so only the tester's script runs the real one.
