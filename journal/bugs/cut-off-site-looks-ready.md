# A site that can seat nobody is ready

**Found by** an independent model tester of monitoring.

**How it showed.** A site was cut off from its registrars for 30 s, and its viewers left. It stayed ready, with no warning, and the dashboard showed it as up.

**Cause.** Only sessions knew that the registrars were out of reach, and the site had none left.

**Fix.** `SiteHealth` asks the seat keeper each second. A group that is silent for 3 s is a failing part, and the first group makes the site not ready.

**Rejected.** Not ready in every case would take all sites out of a balancer when two registrars are down, though each still serves the base layer.

**Cost.** A site only warns if it has not reached the registrars since it started, or if a neighbor has lost them too.

**Test.** `SiteMonitoringTest.aSiteThatLosesItsRegistrarsIsNotReadyUntilTheyAreBack`.
