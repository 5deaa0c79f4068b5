# Traces expire late although one machine ran through a stop

**Found by** an independent model tester of the trace stores.

**How it showed.** One store was stopped, and the other two machines then rebooted. Their stop did not count as age.

**Cause.** A store [saved the clocks](two-wrong-clocks-expire-early.md) of only those peers that answered.

**Fix.** It carries the clocks of the last eight boots that it has heard forward.

**Test.** `ExpiryTest.aMachineWhoseStoreStoppedEarlierStillMeasuresTheOthersStop`.
