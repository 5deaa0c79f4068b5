# An upgrade evicts a warm show, and fetches one that was replaced

**Found by** an independent model tester of the operator's tools.

**How it showed.** Under 0.6.0, two shows were warmed and the first was watched. A third was warmed with `--replace`, and displaced the idle one. Within 15 s of the site's upgrade, and with no command, the watched show fell from 24 MB to 2 MB, and the idle one was whole again.

**Cause,** by reading. `WarmPlan` ranks shows by their notes in `WarmedShows`, whether or not they are still on disk.

**Open.**
