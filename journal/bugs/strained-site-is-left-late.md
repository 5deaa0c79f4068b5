# A crash on a noisy host costs twice the blur

**Found by** giving [the peak's cut](../peak.md#why-it-lost-on-separate-machines) edges that lose a tenth of their time. A crashed site's viewers then had grants after 2.3 s, and not after 1.0.

**Cause.** A site that has lately been short of CPU asks for slower beats, and was then [never left on a neighbor's word](../hedging.md). Its viewers waited out 0.7 s of silence and 1.5 s of blame. That rule was made for gaps of 0.5 to 1 s, and on a noisy host every site has been short of CPU.

**Fix.** The neighbor's word counts after 1 s of silence. The site's seats lapse at about that time, so a longer wait could save no sharp tile.

**Gain.** In a simulation of 240 viewers on four such sites, the slowest grant came after 1,181 ms in place of 2,365, and `worst5_db` rose from 33.64 to 39.14.

**Test.** `StandbyTest.aSiteThatHasSaidItIsStrainedIsLeftOnItsNeighborsWordOnlyAfterASecond`.
