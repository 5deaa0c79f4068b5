# An origin that is upgraded after it missed an `unpublish` keeps the files

**Open.** **Found by** an independent model tester of access and shows.

**How it shows.** An origin is stopped, `unpublish` of 0.4.0 runs, and the origin starts as 0.5.0. Its copy is off sale, and `shows` names it, but it is not deleted as that command said.

**Cause.** An origin now deletes only [a copy that the unpublishing names](clocks-order-unseen-copy.md), and 0.4.0 names none. It cannot tell this copy from one that was published again.

**What to do.** Repeat the `unpublish` with this version, as the changelog says. No fix was tried, and no test shows it.
