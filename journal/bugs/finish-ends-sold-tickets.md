# `upgrade finish` from older keys ended sold tickets (fixed)

**Found by** an independent model reader of the code, and then shown on real processes. The ticket key had been rotated, the origin was stopped, and `finish` was run from a keys folder from before the rotation. It exited with 0, and the tickets of the new key never played again.

**Cause.** The command lists the older releases' keys that stay in force, from its own folder. It compared that only with what running origins sign with. The list can only shrink, and every repeat of `finish` shrank it again.

**Fix.** The folder must hold the newest key of every running node, and no key that the log knows may be later than its own. The list is committed once, so the upgrade from 0.7.0 does not touch it.

**Tried on paper.** To refuse whenever the folder lacks a key with unexpired tickets is simpler. But 0.6.0 dropped a leaked key without a note in the log, so such a cluster could not have been upgraded for up to a year. A folder lacks an *earlier* key only if somebody retired it there.

**Cost.** None.

**Tests.** `TicketKeysStepTest`, and `ReleasedFoldersIT.anUpgradeIsNotFinishedFromAnotherMapOrOlderKeys`.
