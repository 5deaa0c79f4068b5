# A floor that rose beside a silent machine overbooked the link

**Found by** a search for the mistake behind [another overbooking](paused-machine-overbooks-link.md). The random faults of the leases judged floors only where all files were alike, and otherwise grants alone.

**How it showed.** In virtual time, one of two machines is cut off, and a larger capacity raises the other's floor from 36% to 50%. Then the cuts change places. The first machine becomes the keeper, and leases itself 64%. With random capacities, 3 of 1,000 seeds overbooked the link, and 2 after the other fix. It was not shown on real processes.

**Cause.** A keeper sets aside the floor that it last heard of, or that of its present map. But a silent machine's floor could have risen since.

**Fix.** A large capacity raises no floor while a machine that knows the lower one is silent. In a one-way cut, a machine is heard and does not see the rise that it has allowed. So it also sets aside the largest floor of its own maps since it last heard the other.

**Failed attempts.** To raise a floor as far as a silent machine's last report allowed: the link was still overbooked in at least 2 of 5,000 seeds. To raise none beside any silent machine: new machines then got less than they safely can, and `floorsFitBesideALargeOneFromBeforeTheSiteGrew` failed.

**The fix at first kept that floor in bytes a second.** An independent model tester of it raised `link_mbps` tenfold beside a dead machine and put it back, which left the survivor nothing. It is now a share of the link: see `aLinkThatIsRaisedAndPutBackBesideADeadMachineCostsNothing`.

**Cost.** Beside a dead machine, a machine that restarts, or whose capacity is raised, has only the floor of the usual capacity. That matters while it has no lease, and only above 2.4 times the usual capacity with two machines, or 1.6 times with four.

**Tests.** In `LinkLeaseTest`, `aFloorRisesWithTheCapacityOnlyOnceEveryMachineKnowsOfIt` and `aKeeperLeavesRoomForAFloorThatASilentMachineMayHaveTakenOnItsWord`. `LinkLeaseChaosTest.slicesAndFloorsFitTheLinkWhateverCapacitiesTheMachinesHave` plays random capacities.

With both fixes, no link was overbooked in 300 random fault schedules from seed 2,900,001,900. In one, 2,900,002,106, a base layer was late, just as it is without them.
