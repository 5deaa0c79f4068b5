# A showing's show that has no room is listed as replaced, with status 0

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for one show, one was warmed with `--replace`. A showing of another was scheduled afterwards. Its show was not fetched, and `warm` listed it as `replaced` and exited with 0. Without the earlier `--replace`, the list says `no room` and exits with 3.

**Cause,** by reading. `SitePlacement` dates a showing's order 24 hours before its start, so `WarmPlan.isReplaced` takes the earlier `--replace` for a later one.

**Fix.** A showing's show never counts as replaced. The showing will take place whatever was ordered since, so the list says `no room` and exits with 3.

**Other ways.** The log does not keep when a showing was scheduled. And that date would still hide a showing whose room a later `--replace` took.

**Test.** `WarmPlanTest.aShowingWithoutRoomIsNotPassedOffAsReplaced`.
