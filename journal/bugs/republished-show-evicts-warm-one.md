# A show that is published again evicts a warm one

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for two shows, two were warmed. The second was unpublished, and a third was warmed in its room. When the second was published again, the first fell from 24 MB to 2 MB. Nobody had given `--replace`.

**Cause,** by reading. The second show's order comes back with it, and `WarmPlan` ranks it as warm by its note in `WarmedShows`, though none of it is on disk.

**Open.**
