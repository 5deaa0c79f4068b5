# Checking the control log from outside

The control log has its own simulator and checker, by the same hand as the log. [The history check](../conformance/README.md#the-history-check) is a second opinion: real processes, the public commands, and a model that was taken from the manual.

## What is promised

| Promise | Judge |
|---|---|
| A revocation ends exactly the tickets that were sold before it, for one show or for all, on any clock | `revocations` |
| A sale by title gives the newest version on sale or 404, and a listing gives the versions on sale | `catalogue` |
| An unpublishing ends a show's tickets, and they work again when it returns | `catalogue` |
| A change acts only once it is committed, and at most once. "Nothing was changed" is true | both |
| A site that a command does not name obeys it from then on, also after a restart on an old or empty disk | both |
| With one member down, nothing stops for more than 3 s | `one_down`, `base_deadline`, the story `waits` |
| With two down, viewers play on, join and fail over; sales get 503; commands exit with 3 and say what may happen | `two_down`, `base_deadline`, `resume` |
| One lost disk heals by itself, and loses nothing though another member lags. After more, `control rebuild` loses no confirmed change | the story `lost-disks` |
| Another cluster's folder is refused | the story `foreign` |
| A playing 0.5.0 cluster upgrades with its revocations, advance tickets, shows and traces | the two upgrade stories |

## Choices

- **A site's answer is not a linearizable read,** since sites follow the log and may lag. The model lets it lie in the past, as far back as the sale or the last change that the site confirmed. That also catches a site that confirms one change and skips an earlier one.
- **Each viewer is revoked at most twice.** With a few viewers that are revoked again and again, the next revocation would hide a lost one. Tickets are bought just before and just after each, since only those tell its place in the order.
- **Of two publishes that overlap, either may be the newer,** whatever the order of their commits, because versions rank by the date of their copy. Publishes that do not overlap must rank in order.
- **Commands alone were too few.** A JVM takes about a second of CPU, so three cores gave 62 revocations in a run, and no revocation in the first 188 had an unknown outcome. Three more clients now make the command's HTTP calls, each at one member, also while that is cut off. A run then had 305, of which 66 were unknown.
- **Nodes share one loopback, and the firewall tells them apart by group id.** With an address for each, a command could never be sure that a node is stopped, so the promise that a stopped node catches up would go untested.
- **The checker is tested three ways:** on hand-made histories that it must accept or reject, against trying every order on 300 random ones, and on a real cluster whose disks are all rolled back.

Not covered: reboots and power cuts, a file system that is rolled back in place, passes, the dropping of old revocations, snapshots of a large state, and origins with folders of their own.
