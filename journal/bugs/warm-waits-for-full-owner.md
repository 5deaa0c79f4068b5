# A warming waited for ever for an owner whose link was full

**Found by.** An independent model tester of the caches and warming. It was also the `warm` that stood still in the campaign, which had been blamed on an origin's damaged files.

**How it showed.** An idle site's warming stopped at the first segments of a busy site, beside two idle origins, and the command exited with 3.

**Cause.** A warming bore any number of refusals from an owner.

**Fix.** While the origins have room, a fetch leaves its owners after 3 s, and later fetches go round that owner for a pause that doubles up to 16 s. Behind narrow origins it still waits, since they could not serve every site.

**Other ways.** The first attempt went by `Remotes.areNarrow`. It passed in virtual time and failed on real processes: two late pings on a busy machine make the origins count as narrow for five minutes. This rule now forgets such a queue after 3 s. What an origin states, or samples have measured, still holds for five minutes.

Leaving after 3 s alone made twelve sites that warm at once take 1.63 copies from the origins, against 1.14, which `FeedingSitesTest` caught. Their owners are busy, but not stuck. The second attempt let a warming bear for 8 s an owner that had lately fed it, or had not turned it away. That gave 1.26 copies, and on real processes the warming still stood for 9 to 12 s.

A log of every request showed both causes. On real processes, the warming's own first burst made pings late, which was then remembered for 10 s, and the full owner let a single answer through now and then, which bought it 8 s more. In the simulator, the owners were late because the origins were full and refused them. Warming raises neither an origin's price nor its backlog, so the origins seemed to have room.

So the patience is gone, and `Remotes.haveRoom` alone decides: the origins have room if they have neither shown a queue nor refused this site for 3 s. A warming that they refuse goes back to its owner. The twelve sites take 1.13 copies, in 30 s against 33.

**Cost.** See [the slow owner](slow-owner-blurs-other-sites.md).

**Test.** `ThroughOwnersTest.aWarmingLeavesAnOwnerThatStaysFullUnlessTheOriginsAreNarrow`, `aFewLatePingsDoNotBindAWarmingToAFullOwnerForLong`, `aWarmingDoesNotStayWithAFullOwnerForTheSakeOfATrickle` and `aWarmingGoesBackToItsOwnerWhileTheOriginsTurnItAway`.
