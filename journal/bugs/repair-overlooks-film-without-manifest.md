# With the cluster stopped, a repair overlooked a film that had lost its manifest

**Found by** an independent model tester of the fixes, as a lead from reading the code.

**How it showed.** A film that 0.6.0 had published under another id lost its manifest. Publishing it again while no node ran exited with 0, and tickets for the old id still could not play.

**Cause.** Without the catalogue, the command finds a title's versions by their manifests and dates.

**Fix.** It also knows such a folder by its `film` and `recipe` files, and mends it. Only the catalogue can give back a lost date, so for that the command exits with 3, and asks to be repeated while the cluster runs. A folder that is lost whole leaves no trace, and the manual says that it too needs the cluster.

**Test.** `EarlierEncodingTest.publishingAgainMendsIt` and `aLostDateFailsTheRepairUntilTheCatalogueCanTellIt`.
