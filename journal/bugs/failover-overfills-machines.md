# A large failover stalled the own viewers of a site of several machines

**Found by** an independent model tester of the core.

**How it showed.** A site with 60 viewers was killed. Its neighbor had three machines, nine viewers and room for 34 in all. It then held up to 48, and its own stalled in three runs of three, once with only 34. One machine on the same link held 34, with no stall. Release 0.6.0 stalls too.

**Causes.** A failover comes within the age of the machines' reports, so each gave the same room away. And the keeper weighed a machine's whole slice by its price, so a slice could fall below its base layers. A starved machine's price is low, so it stayed starved.

**Fix.** A machine assumes that each sibling has admitted as many in the last four ticks as it has itself. The keeper first gives each machine its base layers with a tenth to spare, then what idle machines keep, and only then goes by price.

**Rejected.** To ask the keeper for each place would put a round trip into every join, and a machine that is cut off could admit nobody.

**A failed attempt.** Applied strictly to `capacity`, that rule refused the last of 80 viewers who came at an ordinary pace. Its player then shunned that machine in a failover, and left the site. So the count got a twentieth of leeway, and the base layers none. [A short wait](rush-passes-capacity.md) later replaced the leeway.

**Cost.** If a rush comes to one machine alone and is larger than that machine's part of the free room, the rest are refused there and try its siblings.

**A second.** At first each machine could still give the last place away. The site then held 36, and its own stalled for 22 s. Now a machine also leaves one place for each sibling with a lower id, which makes the sum exact: 34, with no stall, in one run.

**Tests.** `SiblingsViewersTest.inARushOfLastResortsOneMachineOfTwoTakesHalfOfTheRoom`, `aMachineLeavesAPlaceForEachSiblingBeforeIt` and `LinkLeaseTest.aMachineKeepsItsBaseLayersHoweverLowItsPrice`.
