# `warm TITLE` left out shows that earlier tickets name

**Found by** an independent model tester of films and warming.

**How it showed.** A film was sold in both codecs, and its title got a new version. `warm` said that the earlier one was warmed too, and exited with 0, but none of its AV1 show was on disk.

**Cause.** Sales are noted under the H.264 id, and the command added only the newest version's twin. Reading found two more of the kind. `SoldVersion` took every encoding of the newest film for the newest version, so one that 0.6.0 had made under another id was neither warmed nor named. And for a showing that was scheduled while its film was only in AV1, sites did not fetch the H.264 show that later tickets name.

**Fix.** `WarmTargets` adds the twins of each version that has tickets. Only the newest show of each codec counts as the newest version. Sites place for a showing what a sale would give.

**Test.** `WholeFilmTest.aWarmingCoversBothShowsOfAnEarlierTicket` and `SitePlacementTest.aShowingOfAFilmThatWasOnlyInAv1IsPlacedInBothCodecs`.
