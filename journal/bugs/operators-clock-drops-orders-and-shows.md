# The operator's wrong clock ends orders to warm, and strands a showing

**Found by** a tester of the control plane, on real processes.

**How it showed.** With only the command's clock a day ahead, `warm` dropped tonight's other order in silence, and `unpublish` deleted the show of a premiere whose lobby was open.

**Cause.** Both changes carry their proposer's time into the log, which judges other entries by it. Origins had been moved to the registrars' time, and commands and the sites' warming had not.

**Fix.** The two commands ask the first registrars for the time, as an origin does, and a site warms by the origins' time. That costs `unpublish` up to a second while a registrar hangs.

**Test.** `WrongClocksIT.aCommandWhoseClockIsWrongEndsNoOrderAndStrandsNoShowing`. The site's part has no test of its own, but `ModuleBoundariesTest` no longer lets it read the wall clock.
