# A copied file that lowered the link beside a dead machine starved the survivor

**Found by** the model that [made `map apply` refuse that edit](lowered-link-starves-survivor.md), which listed it as a limit.

**Cause.** The dead machine's floor was more than the new link, so the keeper gave itself neither a slice nor a floor.

**Fix.** While the base layers of the admitted viewers fit beside that floor, nothing has changed. Otherwise the keeper acts as one without a seat: it leases the new floors, for base layers alone. They fit the link that the silent machine knows. The site admits nobody beyond the lower link, and after 5 s without grants it is not ready, and its viewers look for another.

**Rejected.** Never to lease less than a floor: the survivor would fill it with sharp tiles while the other machine may still be sending. To ignore the edit: grants would go on filling a link that is no longer there.

**Cost.** If the silent machine is alive, the base layers of both can exceed the lower link. Grants never do.

**Test.** `LinkLeaseTest.besideADeadMachineALoweredLinkStillCarriesTheBaseLayers`. A second reader found that the random faults judged grants only by the highest link of any file, and added `LinkLeaseChaosTest.grantsFitALinkThatWasLoweredBesideASilentMachine`, which passed 1,000 seeds.
