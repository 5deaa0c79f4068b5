# Lowering a link beside a dead machine left the survivor nothing

**Found by** an independent model tester of sites with several machines.

**How it showed.** With one of two machines dead, `map apply --stopped` lowered the link to a quarter. The survivor got 0% of it, and its viewers stalled.

**Cause.** A keeper sets aside the floor that a silent machine last reported, in bytes a second, and that was more than the new link.

**Fix.** `map apply` refuses to lower a link that a running machine shares with a silent one, even with `--stopped`. The operator takes the silent one out of the map, in the same edit or before.

**Not chosen.** To shrink the silent machine's floor, or never to lease less than a floor. The machine may only be cut off, and still be sending.

**What was left.** A copied file is not checked in this way, and needed [a fix of its own](copied-file-starves-survivor.md).

**Test.** `MapApplyTest.aRunningMachineKeepsItsSiteAndASilentOneTheSitesLink`.
