# A neighbor of many machines hid all other neighbors

**Found by** an independent model tester of sites of several machines.

**How it showed.** A site lost its power, and its viewers stalled beside an empty neighbor. Its other neighbor had eight machines, and was down.

**Cause.** Lists of sites were lists of machines, cut off in the order of their ids, whatever their room. The router's lists and a link's refuges were cut off in the same way.

**Fix.** `Shortlist` keeps open machines first, and takes the sites in turn. Three machines stand for each other site, and offer the room of all. Each machine that lists them draws another three.

**A first fix was not enough.** It only made sure that each site was named. In a simulation in which a neighbor of 16 machines died in the same moment, two of eight viewers resumed after 3.5 and 8.7 s. They had spent their five dials on its machines.

**Test.** `SiteListsTest`, `WholeSiteStoriesTest.aLargeNeighborThatIsLostHidesNoOther` and `RouterTest.aLargeSitesMachinesLeaveRoomInTheListForItsNeighbor`.
