# An upgrade evicts a warm show, and fetches one that was replaced

**Found by** an independent model tester of the operator's tools.

**How it showed.** Under 0.6.0, two shows were warmed and the first was watched. A third was warmed with `--replace`, and displaced the idle one. Within 15 s of the site's upgrade, and with no command, the watched show fell from 24 MB to 2 MB, and the idle one was whole again.

**Cause,** by reading. `WarmPlan` ranks shows by their notes in `WarmedShows`, whether or not they are still on disk.

**Fix.** The same as for [a show that is published again](republished-show-evicts-warm-one.md): the shows that are whole go before those that only have a note. So the new version keeps what the old one chose, whichever of the orders had `--replace`.

**Test.** `WarmPlanTest.aShowThatWasWarmOnceDisplacesNoneThatIsWarmNow`.
