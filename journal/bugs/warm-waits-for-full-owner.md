# A warming waited for ever for an owner whose link was full

**Found by.** An independent model tester of the caches and warming. It was also the `warm` that stood still in the campaign, which had been blamed on an origin's damaged files.

**How it showed.** An idle site's warming stopped at the first segments of a busy site, beside two idle origins, and the command exited with 3.

**Cause.** A warming bore any number of refusals from an owner.

**Fix.** While the origins have room, a fetch leaves its owners after 3 s, and later fetches go round that owner for a pause that doubles up to 16 s. Behind narrow origins it still waits, since they could not serve every site.

**Other ways.** The first attempt went by `Remotes.areNarrow`. It passed in virtual time and failed on real processes: two late pings on a busy machine make the origins count as narrow for five minutes. This rule now forgets such a queue after 10 s. What an origin states, or samples have measured, still holds for five minutes.

Leaving after 3 s alone made twelve sites that warm at once take 1.63 copies from the origins, against 1.14, which `FeedingSitesTest` caught. Their owners are busy, but not stuck. So a warming bears for 8 s an owner that has lately fed it, or has not turned it away. Either condition alone gave 1.30 or 1.75.

**Cost.** See [the slow owner](slow-owner-blurs-other-sites.md).

**Test.** `ThroughOwnersTest.aWarmingLeavesAnOwnerThatStaysFullUnlessTheOriginsAreNarrow` and `aFewLatePingsDoNotBindAWarmingToAFullOwnerForLong`.

**Still open.** On real processes the warming now finishes, but stood still for 9 s in two runs of two. A guess is that the joining crowd makes two pings late, which `Remotes.haveRoom` remembers for 10 s.
