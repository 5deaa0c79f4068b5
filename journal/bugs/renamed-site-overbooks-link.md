# A site that grew under a new id had two keepers

**Found by** an independent model tester of sites with several machines.

**How it showed.** A running site of one machine was given a second, and an id of its own. When the two were later cut off from each other, live grants added up to 112 to 115% of the link.

**Cause.** `LinkSeat.contend` made its claim once, under the site's id of that moment. The old machine kept the seat of the old id, the new one got that of the new id, and each leased itself 64%.

**Fix.** A keeper holds a seat under the site's id and under the id of every machine in its file, and drops those that leave the file. So two files with any id in common cannot give two keepers, and a lease outlives none of those seats. `map apply` also refuses to change the site of a running machine, since that machine may run 0.6.0.

**Not chosen.** Only to claim again under the new id. Machines take an edit up at different times, so both seats would be held for a while, or for ever beside a machine that missed a copied file.

**Cost.** A keeper renews up to 17 seats, in the same requests as before. When a stopped machine is moved to another site in one edit, both keepers want its seat until both have the map, so one of them may grant nothing meanwhile. That was not measured.

**Test.** `LinkLeaseTest.aSiteThatGrowsUnderANewIdHasOneKeeperInAPartition` and `MapApplyTest.aRunningMachineKeepsItsSiteAndASilentOneTheSitesLink`. `LinkLeaseChaosTest` now edits ids, machines, links and capacities, and passed 1,000 seeds. So do the random schedules from seed 2,000,000,000 on; with the old leases, one of the thirty in `TrialsTest` broke the link's capacity.
