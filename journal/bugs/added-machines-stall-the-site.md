# Adding machines by the manual stalls a full site

**Found by** a tester of the sites, on real processes.

**How it showed.** A site of one machine, at its capacity, grew to four. `map apply` succeeded, and all 20 viewers stalled until the new machines ran.

**Cause.** A share falls at the commit, and the new machines can start only after it. A quarter of the link is less than the base layers.

**Fix.** `map apply` refuses a map that leaves a running machine's base layers over 90% of its next share. To move viewers to the new machines first is not possible, since they have no share until the old one's has fallen.

**Test.** `StarvedMachinesTest`.
