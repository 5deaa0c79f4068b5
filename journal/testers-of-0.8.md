# Independent testers of release 0.8

Every tester was a model that had not written the code. Each showed its finds on unchanged programs, twice, and once with the trigger left out. Their scripts are in [cases/](cases). They run from the project's root with the outside cases' harness and kits on `PYTHONPATH`, and are no part of the build.

| Wave | Code | Part | Finds | The worst |
|---|---|---|---|---|
| 1 | 0.7.0 | The core under load | 7 | [A paused site doubled a viewer's played time](bugs/frozen-site-doubles-played-time.md) |
| 1 | 0.7.0 | Clients and connectors | 10 | [A retitling dropped the only rendition](bugs/retitling-drops-rendition.md) |
| 1 | 0.7.0 | The operator's tools | 4 | [A slip in one file erased viewing records](bugs/slip-erases-viewing-records.md) |
| 2 | The first fixes | Restores, fences and the upgrade | 3 | [A returning disk undid a show's delete](bugs/lost-branch-outlives-delete.md), which 0.7.0 did not do in that history |
| 2 | The first fixes | Versions, plays and places | 6 | [A repeated cut revived a withdrawn trial](bugs/repeated-cut-revives-withdrawn-trial.md) |

The first wave took about 40 minutes, and the second 25. The seeded tests of versions had passed 10,000 sequences when the second wave found five bugs there. Their model has one title, takes each film as one file, and unpublishes all of a film's encodings together, and four of the five lay just outside that.

No tester has tried the changes to renditions, input files, the pages, the handshake or slow links, nor the fixes of the second wave's finds.

## What held

| Load | Checked |
|---|---|
| 0.7.0, four runs of two minutes with kills, pauses, cuts and empty disks | 2,403 saved chunks, 21 exports, 44 refunds and 547,000 tiles |
| 0.7.0, 47 operator's commands under load | 50,520 saved chunks, in 47 exports |
| An upgrade from 0.7.0, with nodes going back, a power cut and `finish` killed at the gate | 2,413 chunks, 6 exports and 93 tickets |
| Deletes of shows that race uploads, cuts and kills | 2,884 chunks |
| Snapshots between old and new nodes, with 700,000 revocations and 15 faults | 100 sampled tickets |
| 48 viewings with about 495 random actions and 14 faults | One record each, and none with over one invented second |

## Leads that nobody has followed

- **Restores.** A plain `control rebuild` once chose a returning store's log and lost a later delete. A cut-off trace group that a restored map lacks may confirm chunks that an earlier delete then erases. Expiry across generations is untested. `warm` still sends a bare index.
- **A suspected loss, by reading.** Restored stores may catch up from a site that has been cut off since before a lost delete, and then confirm chunks in the old generation. A restore that knows that delete would leave them out of a backup, with status 0.
- **A fenced sibling.** The outside case `skipped-machine-overbooks-link` passed in two of five runs on the final code. In the other three nothing was granted at all, since the restored machine refused all eight newcomers with "no room" beside its fenced sibling. The cause is not known.
- **The map.** `map apply` moves a silent edge's address without `--stopped`, and can move all three stores of a group at once. If it dies between its commit and its fence, a repeat may not raise that. `drain SITE` stops at the first machine that is down. `status` compares neither signing files nor certificates for viewers.
- **Traces.** A viewer's delete for the first camera's show leaves the other cameras' chunks. Kept crowd maps may outlive a removed group. With a whole group down, `heat` may answer 200 with fewer seconds.
- **Plays.** Two records once lacked one second each, probably after a short seek. A player that backdates its start seems to escape the bound on its time.
- **Places.** A steered guest keeps no place during a switch, and a cold neighbor that admits and then refuses may cost a kept one. `streams()` changes just before `camera()`.
- **Publishing.** `publish --from --wait` ended before the twin was mirrored in 1 of 14 tries. In a large catalogue, the first sales of an unused show can come before its short base layer is found.
