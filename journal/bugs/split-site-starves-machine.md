# Splitting a site left one machine none of its link

**Found by** an independent model tester of sites with several machines.

**How it showed.** The keeper of three machines went into a new site with a second one. The third kept the old id, and served nobody from then on.

**Cause.** The former keeper went on renewing the old site's seat. The lone machine took that for proof that its own file was old, and gave up its floor.

**Fix.** The same as for [a renamed site](renamed-site-overbooks-link.md): claims follow the file, and `map apply` regroups only stopped machines.

**Test.** `LinkLeaseTest.aKeeperThatIsSplitOffLeavesTheSeatOfItsFormerSite`.
