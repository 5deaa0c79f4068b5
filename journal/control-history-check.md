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

Not covered: reboots and power cuts, a file system that is rolled back in place, passes, the dropping of old revocations, snapshots of a large state, origins with folders of their own, and commands amid an upgrade, which were tried only by hand.

## Findings

1. **A site got no changes while one member could not dial.** That member still heard the leader, so the site went on following it, and admitted revoked tickets until the cut ended after 8 s. The commands named the site, so the history was linearizable. It has not come back since the fix, though it depends on whom a site happens to follow.
2. **One silent member added 8.1 to 8.5 s to `publish`,** which waited for every node's health twice. After the fix it adds at most 0.7 s.
3. **Two members and an origin founded a second log,** when they started on empty folders and were cut off from the rest (e5857c56). The history was not linearizable. Afterwards the intact sites admitted nobody, `control rebuild` saw no need to act, and the status said to empty the only folders that held the revocations.
   The stories had missed it, since none took more than one kind of node's disk amid a cut. It was found by reading the manual's rule for founding a log. Founding now waits for every node, and `lost-rack` holds.
4. **Revoking amid an upgrade gave wrong answers,** each in 3 of 3 tries (e5857c56). After the new command, an old origin sold tickets that were dead. After the old command, a new origin's earlier tickets worked on. Both commands exited with 3, but said that they had revoked.
   The new command now changes nothing while an old origin answers, and that run is linearizable on df8cf171. The old command cannot be ordered, so the manual says to repeat it.
5. **One `publish` to a bucket failed with a bare path for its cause,** that of its draft's manifest (14031901, `upgrade-bucket`). It exited with 3, said to run it again, and the history was linearizable. An `unpublish` of the title ran at the same time and deleted that draft, so only the message was at fault. It now says that the file is missing.

Seed 5, on 9d9bd87b and beside other load, found one more: **an origin that had just started left published shows out of a listing,** in `chaos-bucket` and `upgrade-bucket`. A read that had only reached the manifest stood among the finished ones, where it meant that the copy was unfinished. It no longer does, and `LargeBucketTest` stages that race.
In the same run `waits` failed twice, by 0.1 and 2.2 s, though it asks for idle cores and its commands varied from 1.5 to 5.5 s with no fault. The seven other stories held.
After the fix, seed 5 held in all ten stories on idle cores, with a longest stop of 2.2 s, and the control failed as it must. A review of the fix then found a narrower race of the same kind, two look-ups of one reading, which is now one.

## Mistakes of the check

- **The control was a race.** It bought its tickets while it revoked, so with seed 5 none came before the revocation, and nothing could be lost. It now buys first.
- **The control did not fail at first.** A site that already has a connection of the viewer may say goodbye to the new one, which the check took for no verdict. That hid the lost revocation, and 838 answers in all. Such a goodbye now counts as an admission. Judged again, the earlier histories held, and the control failed.
- It first asked only that a change commit while one member is down, and so passed finding 1, which was seen by reading the record. It now asks that every well node confirm it.
- One run asked an origin for a pack, which the operator may not have, and so never saw the end. Another was first judged by an older version of the check than had recorded it, which reported stops that were not there.
- Two stories at once on three cores starved the commands, which then took up to 20 s. All of the first five runs but `one-down` were made so.

## Runs

Each ran on three cores of a shared machine. The columns count calls: sales, tickets shown to sites, and changes by their outcome. Only the first five runs lack the revocations over HTTP. The runs by hand for findings 3 and 4 are not listed.

| Commit | Story | Seed | Sales | Shown | Committed | Denied | Unknown | Result |
|---|---|---|---|---|---|---|---|---|
| f8ab8ebd | `one-down` | 1 | 1,698 | 2,557 | 94 | 2 | 0 | Finding 1 |
| f8ab8ebd | `chaos` | 1 | 1,463 | 2,007 | 34 | 8 | 0 | Held |
| f8ab8ebd | `lost-disks` | 1 | 2,007 | 3,714 | 56 | 29 | 6 | Held |
| f8ab8ebd | `two-down` | 1 | 1,017 | 1,864 | 30 | 23 | 2 | Held |
| f8ab8ebd | `upgrade-folder` | 1 | 769 | 910 | 30 | 0 | 0 | Held |
| 83868186 | `waits` | 1 | 15 | 5 | 15 | 0 | 0 | Finding 2 |
| 83868186 | `one-down` | 1 | 2,163 | 3,145 | 278 | 2 | 66 | Held |
| 83868186 | `upgrade-bucket` | 1 | 823 | 940 | 63 | 0 | 0 | Held |
| 83868186 | `foreign` | 1 | 1,123 | 1,413 | 154 | 0 | 15 | Held |
| 83868186 | `amnesia` | 1 | 14 | 14 | 4 | 0 | 0 | The loss went unseen |
| 83868186 | `lost-disks` | 1 | 2,001 | 3,038 | 187 | 11 | 210 | Cut short by a mistake in the check; linearizable so far |
| e5857c56 | `amnesia` | 2 | 14 | 14 | 4 | 0 | 0 | The loss was seen |
| e5857c56 | `chaos-bucket` | 2 | 1,775 | 2,546 | 182 | 13 | 145 | Held |
| e5857c56 | `chaos` | 2 | 1,806 | 2,492 | 195 | 8 | 136 | Held |
| e5857c56 | `lost-disks` | 2 | 1,949 | 3,197 | 193 | 12 | 229 | Held |
| e5857c56 | `two-down` | 2 | 1,354 | 2,060 | 147 | 23 | 156 | Held |
| df8cf171 | `waits` | 3 | 15 | 5 | 15 | 0 | 0 | Held |
| df8cf171 | `foreign` | 3 | 1,180 | 1,454 | 154 | 0 | 18 | Held |
| df8cf171 | `chaos` | 3 | 1,743 | 2,364 | 164 | 9 | 124 | Held |
| 14031901 | `lost-rack` | 4 | 290 | 437 | 19 | 4 | 63 | Held |
| 14031901 | `upgrade-folder` | 4 | 954 | 1,094 | 82 | 0 | 0 | Held |
| 14031901 | `one-down` | 4 | 2,094 | 3,062 | 270 | 0 | 65 | Held |
| 14031901 | `upgrade-bucket` | 4 | 823 | 925 | 61 | 0 | 1 | Held |
| 14031901 | `lost-disks` | 4 | 1,890 | 3,071 | 181 | 19 | 216 | Held |
| 14031901 | `two-down` | 4 | 1,316 | 1,976 | 141 | 19 | 157 | Held |
| 14031901 | `amnesia` | 4 | 14 | 14 | 4 | 0 | 0 | The loss was seen |

## Restores in the simulation

Fixes for restores had been made case by case, and each left a smaller one. `LogRestoreFaultsTest` now draws them at random: files and images put back on any nodes, moves that are taken back, rebuilds, new first groups, any order of starts, long logs, stepping clocks and late retries. `RestoreHistory` judges three things after every step.

- A confirmed change that any node's disk holds goes only on the operator's word.
- A revocation ends every earlier ticket, and no later one. The sites' own judge answers.
- A command acts once.

The first version was too gentle. With its retries left out, release 0.6.0 passed all of 20 seeds, because backups were rare and few revocations came soon after a restore. Now one follows each restore, and the members often start first. Release 0.6.0 then fails 19 of 24 seeds: 14 by a revocation that ends nothing, and 5 by a dropped change. With the retries it failed all five that were tried.

A second set of seeds sells one advance ticket with each key, and asks after every step whether a key could be retired. It fails at its first seed if members note no unsure start. Neither set puts back a backup that a `rebuild --from` gave up.

## Restores on real processes

Two stories put back both files and disk images. `restores` leaves one site with all changes, and `lost-sales` rolls every node back and then revokes. Each ran once on two cores for each release, and this one held both. Release 0.6.0 admitted a revoked ticket after three of the four restores of `lost-sales`, and in `restores` no order explained the answers to 20 of 53 viewers.

After an image, the site with the changes stays up. If it were down, the members would go on without it, since they take an image for a reboot. To wait for it would stop sales after every power cut that leaves a site dead.
