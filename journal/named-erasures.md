# A show's delete names what it erases

## The problem

In 0.7.0 a show's delete raised a counter, and stores erased every chunk below it. An independent model tester lost acknowledged traces to that in three ways, and a fourth case confirmed a delete that no store had heard:

- [One store's folder](bugs/old-store-folder-erases-later-traces.md) or [a rebuild](bugs/rebuild-erases-later-traces.md) brought back a delete that a restore had lost. The restored log had saved below it again.
- [A delete committed while stores were cut off](bugs/standing-delete-erases-later-traces.md), and took what they confirmed afterwards.
- [Stores compared bare indexes](bugs/cut-off-stores-confirm-unseen-delete.md), which a restored log uses again.

Each earlier fix had been a rule about when a counter may be believed: random steps, lineages, a fence for replaced disks. The random histories of the log had no stores, and those of the stores had no real log, so neither met these.

## What was built

[The design page](../docs/design/traces.md#deletes) has the result. A generation is a random name of 31 bits, each rebuild opens one, and a delete closes a set of them before it erases that set.

## Choices

The options were weighed on paper. Only the chosen ones were built.

**What passes between stores.**

| Option | Why not |
|---|---|
| Named erasures pass as tombstones | Nothing that was saved since could go. But an operator who restores to undo a delete would lose the show again to one old disk, with no command |
| A disk with a delete that the log lacks keeps apart | A group that starts needs all three disks, so it would wait for the operator to wipe one, which may hold the only copy of other chunks |
| Tombstones pass, and stay inert until the log bears them out | It needs two states for each tombstone, and exports must know both |
| Only "closed" passes, and each store takes the erasure from the log | Chosen. A close destroys nothing, whatever log it came from. It also stands in for erased chunks in a stream, and is what stops a store that lags from confirming |

The price is that a store which cannot hear the log no longer learns an erasure from its peers. So a status now says how many erasures its sender knows, and a store that is behind gives no crowd maps.

**How a disk holds several generations.** It used to hold one of each show, so a delete removed two ranges of rows. Chunks of the next generation now arrive between the two steps. Hiding dead slots until the purge would have made reads walk over them. Removing the ranges and writing the survivors back would be one write of any size. So each generation has its own ranges, a *shelf*, and reads merge the shelves by viewing. No chunk of an old disk is moved.

**Whether a store takes any generation that is not closed.** That would spare the retry after a rebuild. But a site that has missed both a delete and the restore would then save in the generation that the lost delete names. A store takes only its present one, and counts no peer that follows a rebuild which it has not heard.

**Generations that no delete could name.** Naming alone has a gap that the counter did not always have: a disk returns with chunks of a lost branch, after a delete that never saw them. A lost branch ended before the last rebuild, so a delete since then covers it. A store erases such a generation after a read of the log, which shows that it is not simply a later one. It does not if its disk has seen that run of the log end before, as when registrars move back to machines that never rebooted. [After a further rebuild nothing can tell](bugs/lost-branch-outlives-delete.md).

**Which eras a restore may leave out.** The log could have noted which cluster erased each era, but the operator's folder and old backups have no room for that. Holding another cluster's era under another name needs no new format.

## How it was checked

`RandomBranchesTest` runs three stores on the real log, in virtual time. Viewers upload while shows are deleted, folders are put back, links are cut and the log is rebuilt from any copy, also between a delete's steps. With the old delete in its place, 36 of the first 1,000 seeds failed. With the new one, 10,000 of 10,000 passed. It has one group, and no site's connections.

## Wrong guesses

- The number that makes a repeated `DELETE` harmless was first raised at the second step. Two requests at once then raised it twice, and the next delete passed for a repeat and did nothing. `RandomFaultsTest` failed in 7 seeds of 100. It is now fixed at the first step.
- `RandomBranchesTest` first knew a chunk by its viewer, and failed in about one seed of 250. A chunk that is uploaded again has a copy in each generation. In those seeds a restore had taken the later copy and left one that a delete covered. In one more, the later copy came back from a lost branch, which is the open bug above. The test now tells copies apart.

## What it costs

- A show's delete takes two entries, and cannot be made during an upgrade.
- After a rebuild and at `upgrade finish`, each open connection's next upload hears retry once, and a site saves nothing until a store has heard the same log.
- A chunk that is uploaded or restored again in a later generation is stored twice, until a delete or its expiry.
- Exports and crowd maps make one more seek for each shelf of a show. A show gains one with each rebuild after which it is watched. That was not timed.
- A disk that has carried out a lost delete lacks those chunks for good, and an empty disk that copies from it may lack them too.
- Until `upgrade finish`, stores must stay readable to 0.7, and so behave as it does.
