# One rule for starting the log

**Problem.** A member judged its disk by inodes, change times and the boot, as its own, unsure or lost, and each pair of those had a rule. A restored image looks like a reboot, so [a revocation that only a silent site had was passed over](bugs/restored-images-pass-silent-node.md). After a power cut with one registrar dead, the other two waited for it without end, and `control rebuild` needed all three. A file beside the keys [proved a cluster new](bugs/read-only-keys-keep-new-mark.md), also in some copies. Of the recorded bugs, 26 are about restores of the log.

## The rule

Two members that are sure of their disks start the log. Otherwise every node must answer, or the operator skips the silent ones. "Sure" means that a note in `/dev/shm` matches the log's last sync; no inode or date is read.

| Choice | Taken | Rejected |
|---|---|---|
| The witness's mark | A random series and a count, written into the file with each sync | The file's length or its last record's hash, which a compaction changes. A crash between the rename and the note would leave a member unsure |
| A start without two sure members | Always a new generation | A plain Raft start if a member has everything. It needs a second mark for lost sales, and lets two histories part within one generation |
| Telling generations apart | Their number and a random epoch, in every Raft message | The number alone, or one that names the pair of members. Two restores of one backup repeat either, and then Raft's terms and indexes collide |
| A member that finds no leader | Joins again after 5 s | Stepping out at a message of another generation. A member that can send and not hear would break up every election of the other two |
| Parted copies that answer | Merged into the new generation's first snapshot | Handing back afterwards. A parted member may be needed for the majority that its own proposals wait for |
| A folder that a member left behind, whose witness still lives | A member that joins unsure has the other two commit an entry, which the old folder lacks | A token for each disk that both peers store, which needs a new record and a new message. A witness that expires after five minutes, which proves nothing and makes every longer stop a reboot |
| A new cluster on one machine | A stopped node's folder answers for it | The command for every node that is listed and not started, which the walk-through and most scripts would need |

A folder answers for a node only if the node's address is this machine's, and the member can see the copy of every node that says it has one. So containers that share the host's network do not take each other for empty.

That first form broke clusters whose nodes have a network namespace each and share one disk: with no trace store started, their log never began. A member that sees the folder of a member with another address now also believes the folders when it founds a log, and those of trace stores always. It never believes them for a far origin or site once a log exists.

## Handing back

A generation lists the nodes that it began without. A listed node finds by its epochs where its copy parted, and asks each part for its denials. The first design also noted in the log how far each lost epoch had been handed back. That is not needed, since each change is harmless to repeat: a revocation carries its id, and a cancel the index of its scheduling.

A follower's index can now fall, when its copy had a higher generation than the restored log. The other way was a second rebuild for each such node.

## What went wrong on the way

- **A member's last entries may never have been committed.** One that was halted, and then failed to copy the new generation, looked parted, and the next start asked for the operator. `LogFaultsTest` found that at seed 17. A generation now also lists members whose logs end in an earlier term.
- **The highest generation is not the latest.** A skipped site may have a higher one than the restored log, and would have replaced it at the next reboot. A copy that the members' log lists as skipped is now merged, and not chosen.
- **An unpublishing by an id that the restored log did not know** names no copy, so the hand-back took it for one that the log had, and dropped it without a word. The first 10,000 histories failed 24 times on that. It now leaves a note for the operator. My first guess was that the note was there and the test too strict, and a second run failed 25 times.
- **Two faults of the test itself.** It took a follower for caught up in the 100 ms before that noticed a new generation, and it restored one cluster's backups into another that was founded after every disk had been wiped.

## Results

`./lumen test DenialFaultsTest -Dlog.seeds=10000` plays these histories. I played the same seeds in four processes, and none failed.

| In 10,000 histories of 60 steps | Count |
|---|---|
| Confirmed denials | 67,692 |
| Revocations among them | 28,370 |
| Retired keys | 10,873 |
| Deletes of a viewer | 10,671 |
| Unpublishings | 9,430 |
| Cancelled showings | 8,348 |
| Restores | 50,204 |
| Rebuilds that skipped a node | 43,003 |
| Denials seen out of force after a skip, and in force once all were back | 3,212 |
| Times that all nodes were back and `status` still asked for `control rebuild` | 667 |

The 667 are states that the log does not start from or merge unasked, such as a backup of a lost branch on a node that nobody skipped. An unpublishing whose log had lost the publish counts as kept if it leaves a note. The histories have no deletes of a show's traces, no trace stores, and no snapshots of memory.

The test fails at seed 0 if nothing is handed back, and at seed 7 if the start waits for nobody. Its 30 usual seeds pass without the epoch in Raft's messages; one story in `HandBackStoriesTest` catches that.

On real processes, seven nodes with a network namespace each lost power, and one registrar did not boot. `status` named it and the command. The command took 11.9 s, in which it asks the dead machine several times, and six viewers had a picture 13.0 to 14.0 s after it began. That is one run, on three busy cores.

## A start without the command

A large fleet always has some node down, so the rule needs the command after every joint reboot of two registrars. I modelled two weaker rules in [start.pml](../server/control-log/src/test/resources/start.pml), with three members, three followers and one denial. A run fails if a denial whose command succeeded is missing from the new log while some disk holds it.

- *Two members:* start without the third member, if every follower answers. This is the power cut with a dead registrar.
- *Most ran on:* start without one member and one follower, if the other followers have kept running since they caught up. This is a reboot of the registrars while a site is down.

Each was tried with two additions. *Witnessed:* a command succeeds only once most followers have synced its change. *Promise:* a follower that has answered confirms nothing of the old generation.

| Rule | Additions | Disks restored | States | Result |
|---|---|---|---|---|
| Every node, as built | none | any number | 162,320 | Safe |
| The same without the halt | none | any number | | Two members commit after they have answered |
| Two members | none | 0 | 80,318 | Safe |
| Two members | none | 1 | | Two members commit, one is restored, and the other is silent |
| Two members | witnessed | 1 | | The silent leader feeds the followers after they have answered, and they confirm |
| Two members | both | 2 | 1,181,499 | Safe |
| Two members | both | 3 | | One member and the two witnesses are restored, and the other holder is silent |
| Most ran on | none | 1 | | As for two members |
| Most ran on | witnessed | 1 | | A witness confirms after it has answered |
| Most ran on | both | any number | 10,523,695 | Safe |

To repeat a row: `spin -DTWO_MEMBERS -DWITNESSED -DPROMISE -DRESTORES=3 -a start.pml && gcc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan`.

**Neither was built.**

- *Two members* cannot be made safe. Its last counterexample is an ordinary restore of the whole fleet while one registrar is down, which leaves the same bytes as the power cut. It is the bug that this rule was made to end, with a registrar in the site's place.
- *Most ran on* is safe, but only with both additions, and the model has a fixed list of followers. With that list no command could succeed while half the sites are stopped, not even the first publish of a new cluster. A list that nodes enter and leave needs its own proof, and I did not model it. It would also put a follower's sync into every commit. I guess over 400 lines.

The model's first form let a follower get the denial after both members that held it had been restored, and so failed the built rule too. That needs a message which outlasts two restores, and the model now says that it leaves this out. The model also leaves out `--skip-silent` and the hand-back, which `DenialFaultsTest` covers.
