# A machine that a copied file had added overfilled the link

**Found by** the project's own notes on [the fleet's map](../fleet-map.md), and listed as a limit.

**How it showed.** A site's only machine missed the file that gave it a sibling, and was cut off from the registrars. It kept the whole link for base layers, and the new machine took 64% beside it.

**Cause.** The new machine won the seat, and set aside only the floor that its own file gave the other.

**Fix.** `JoinGate`: a machine that has never had a floor makes itself the keeper only if it hears every sibling that has ever run, as the control log knows them. A file in its data folder carries that over a restart. The gate is open for a machine that `map apply` has added, and for one that has only lost its disk.

**Not chosen.** To make every starting machine wait: one could then not restart beside a dead sibling. To note a machine in the log only once it has a floor: it records the viewers whom it refuses, and deletes must know of that disk.

**Cost.** Such a machine serves nobody beside a dead sibling, until that is out of the map or named with `--stopped`.

**Limit.** A machine that is falsely named with `--stopped`, or that restarts on a file from when it was alone and reaches no registrar, still sends base layers within the whole link. Grants always fit. [A later fix](old-file-takes-whole-link.md) mended the second, and says why the first must stay.

**Test.** `LinkLeaseTest.aNewMachineWaitsForOneThatIsCutOffAndMayStillHaveTheWholeLink` and `MapApplyTest.aMachineFromACopiedFileTakesNoLinkWhileTheOldOneIsSilent`.
