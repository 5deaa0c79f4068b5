# A kept place keeps its own viewer out of the sibling

**Found by** an independent model tester of the fixes to sites.

**How it showed.** A site of two machines was full with 11 viewers, and nobody waited. One machine was cut off from the viewers. Its sibling welcomed the last of them after 9.2 s, and three stalled, for up to 4.2 s. With three machines and 23 viewers, two heard "no room" for 10 s and stalled for over 3 s each. In 0.6.0 nobody stalled in either run, and in the first all had moved after 4.0 s.

**Cause.** After 4 s of silence `Site.review` now [keeps a viewer's place](short-outage-gives-places-away.md) for 5 s, and `Admission.demandAt` [reports it as taken](sibling-gives-kept-place-away.md). The sibling does not know whose place that is, so it refuses its owner too. Those 9 s outlast the viewer's buffer.

**Fix.** Only a site of one machine kept the place of a viewer who falls silent.

**Cost.** At a full site of several machines, a dropout of over 4 s could still lose a viewer its place, as in 0.6.0. To mend both, the reports had to say whose places are kept, as [they now do](places-known-only-by-number.md).

**Test.** `SiblingsViewersTest.aSilentViewersPlaceIsFreeForItAtASiblingThatKnowsNoNames`.
