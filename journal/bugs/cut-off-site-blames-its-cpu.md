# A site that was cut off blamed its CPU, and its viewer stalled

**Found by** the project's random schedules: seed 140,005,796, in mid-play.

**Cause.** The viewer's site could send nothing to the cluster, so its fetches were lost. It had lately been short of CPU too, and gave that as its reason.
A player that is fed by such a site [does not ask one with neither room nor CPU](refusals-stall-the-admitted.md), and the only other site was one. So the player waited until 0.3 s were left.

**Fix.** A site that reaches no registrar gives no reason to a viewer who is running short and whose next base layer it lacks. It already kept quiet about crowded sources then. The fix is in the site, so every player gains by it.
Of 16 draws of chance for that schedule, 11 missed a deadline before, by up to 0.33 s, and none after.

**Not chosen.** The player could stop believing that reason at its last ask, as it does [for crowded sources](crowded-site-is-believed.md). But viewers of two overloaded edges are often that short, so it would risk the storm of refusals that the rule prevents. It was not measured.

**Test.** `LateFetchTest.aSiteBlamesItsCpuUnlessItIsCutOffAndLacksTheBaseLayer`.
