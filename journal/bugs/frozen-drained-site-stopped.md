# A frozen drained site is logged as stopped

**Found by** an independent model tester of monitoring.

**How it showed.** A site was drained and then frozen. The dashboard said that it had stopped.

**Cause.** Any silence after a drain counted as a stop.

**Fix.** Only a refused connection does.

**Cost.** A drained machine that is switched off before its process ends shows as silent.

**Test.** `FleetStateTest.aDrainedNodeThatFreezesHasNotStopped`.
