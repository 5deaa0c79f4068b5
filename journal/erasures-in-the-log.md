# Deletes of traces in the control log

## The problem

In 0.6.1 a delete was a tombstone on the stores' own disks, so whatever rolled those disks back rolled the delete back too. Each fix gave the fact another owner:

- Groups copied each other's tombstones, and compared histories to guess whether one was from before a rebuild.
- Sites fetched the whole list, kept a receipt for each delete, and handed those back.
- A restore asked the stores, the sites, the backup and the operator's folder, and judged by clocks which came first.
- The list of groups was itself a set of tombstones, guarded by a file among the keys, a poll, and a hold on each site's first upload.

That was a second control plane, and 68 of the 665 recorded bugs (model-labelled) were in it. Two stayed open, since two histories left the same bytes: [restored stores undid a show's delete](bugs/restored-stores-undo-show-delete.md), and [a viewer's](bugs/copies-from-before-rebuild-undo-delete.md). It also scaled badly, as the table shows.

## What was built

[The design page](../docs/design/traces.md) has the result. The log holds bans and eras, and stores and sites follow it. The disk format, streams, votes and expiry are as they were.

Bytes that one site received from stores, registrars and the origin in the 12 s around one `traces delete --viewer`, with two groups, on loopback, by `ss`. Each figure is one run.

| Earlier deletes | 0.6.1 | Now |
|---|---|---|
| 10 | 25,271 | 13,911 |
| 10,000 | 6,142,270 | 13,813 |
| 100,000 | 61,228,731 | 15,349 |

Such a span with no delete had 15,000 to 16,500 bytes in 0.6.1, and has 11,200 to 12,600 now. All of the gain comes from sites reading their own copy.

## Choices

**Names or digests.** With names in the log, a store would need no search. But every site would keep every deleted viewer's name for good, which is what the delete was to end. So the log has digests.

**An index from digest to name, or the walk.** The plan was an index. It would be a new row for every viewing, to be erased again by three kinds of delete, and an old disk would need one whole walk to build it. Instead the command sends the name once the log has the ban, which ends the walk within milliseconds. The walk runs to its end only on disks that missed that. It used to start again with each new ban and at each start; now it ends its round first, and notes what it has covered. Neither variant was timed.

**Which disks the log may erase on.** The plan was to stamp each disk with the cluster's id, and to delete lineages. A stamp fails for an empty disk that copies from unstamped peers: after three replacements, a whole group is stamped whose deletes were never imported. Lineages already pass from disk to disk, and old peers need them during an upgrade. So they stay, and the upper half of a new one names the cluster.

**Generations.** The log's first is 6,000,000, above any that 0.6.1 drew. So a delete erases every disk of an earlier release, even one that holds a failed delete which the import never saw.

**An import that meets a disagreement.** The plan was to refuse. But until the upgrade is finished nothing can be deleted, so the operator would have had no command with which to settle it. The import takes all that erases nothing, names the rest with its command, and exits with 3 once. It takes a show's generation only if all groups have it, since a group with no chunk at the dry run may save one a moment later.

**A peer's word in place of the log.** A rebooted store could skip the log if a peer votes. Then two restored disks beside one stale store would save in an erased generation. It now needs its witness or the log.

**Delayed uploads.** The first idea was to take a repeated chunk as proof that its player was still there. Players repeat after 2 s without a receipt, so both copies can be delayed. The count of received bytes in a bid is a real round trip, and needed no new message.

**Twins.** No rule of the catalogue can say whose chunks lie under an AV1 id that two versions share. Sites now save a trace under the ticket's id. As a side effect, both codecs share one crowd map.

## What went wrong

- Full stores take no streams, and had got their expiry votes through the exchange between groups, which was deleted. Peers now send them the standing votes and claims once a second.
- A sealed store at first still confirmed its peers' uploads, so one store with an old map could go on saving. It now abstains.
- The first rolling upgrade on real processes failed at the first new site. Its uploaders always report 0 bytes received, and so heard retry for ever. Such a connection is now closed, and the next one saves. The second run passed: two groups and two sites saved after each node's restart, refused a deleted viewer throughout, and exported exactly what was confirmed.

## What an audit found

An independent model audit, by reading, found that eras were trusted where the log had not named them. Each case but the last now has a test, in `UncertainErasTest` or `RebuiltClusterTest`.

| State | What happened | Now |
|---|---|---|
| The log lost a show's delete that one group had carried out | Exports and backups hid another group's later chunks, with status 0 | They name the group, and exit with 3 |
| The same, or a show that was kept despite a delete | A later backup listed its own era as erased, and a restore dropped the show as deleted | It is in doubt |
| A new log over older stores | Their chunks passed for the new cluster's first era, so a restore undid a delete, in either direction | They have an unnamed era, as an old backup has. Once that is erased, every unknown era of the show is in doubt |
| `--despite-delete` | The restored era was not noted, so the next delete missed it | It is noted |
| An import beside a delete that the stores lack | The show's traces were back, with no word | The import names it |
| The log was restored to before the upgrade, and the stores were not | Each waited for the other | The message names `control rebuild --from` |

Handing a lost delete back as a generation would end the first two at their root, but it would erase whatever a group without it has saved since.

## What it costs

- Deletes, exports, backups and `viewings` need two registrars, and a rebooted store needs the log.
- A backup of an earlier release names no era. A show with a delete that it does not list is left out with status 3, where 0.6.1 often decided by the clock.
- A show's delete that stands in the log while two stores of a group are cut off from it takes what they save meanwhile. The command exits with 3 then.
- Less code went than was hoped. Without tests, 3,700 lines were deleted and 2,850 added, where the plan had a net 2,100. The 24 files did go. But it had allowed 620 lines for all that replaces them, and the log's part takes 520, the import and the readers of old deletes 460, and the stores' follower 150.
