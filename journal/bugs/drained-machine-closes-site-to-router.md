# Draining one machine closed its site to the router

**Found by** an independent model tester of sites of several machines.

**How it showed.** Oslo had 12 viewers for 20 places, all on one of two machines. Buyers in Oslo were sent to Sydney.

**Cause.** The router gave each machine an equal part of the capacity, even one that was drained or dead.

**Fix.** The machines that are heard and open share what the viewers of the closed ones leave.

**Test.** `RouterTest.theMachinesThatAreLeftHaveTheSitesWholeCapacity`.
