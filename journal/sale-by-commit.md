# A show goes on sale only by a commit

## The problem

Up to 0.6.1 a show went on sale in two ways: `publish` committed it, or an origin came upon its folder. For the second, the origin had to infer that a copy was finished, that it was new, and that it came after any unpublishing.
It read inode numbers, times of change and birth, notes on its own disk and marks in the storage. By a model's labelling of the titles, 53 of the files in [bugs/](bugs) come from that.

Two could not be fixed. In [one](bugs/copy-in-place-sold-too-early.md), a half-finished copy and a `chmod` leave the same bytes and attributes, and need opposite answers. In [the other](bugs/late-twin-undoes-unpublish.md), the rule on twins was checked by the command, some time before its commit.

Each sale also listed the folder and read the show's small files, and the catalogue found a title by going through every show. The benchmark hid that, since it has one show and buys 5,000 tickets at a time.

## The decision

- `publish` commits. If it cannot, it leaves a request, which an origin commits after checking every file's length against the indexes.
- Another tool copies into `.incoming`, and `publish --keep` checks every byte, renames and commits.
- The log judges twins when it applies the commit. The copy only says which of three rules its publisher chose.
- A sale reads the catalogue, by an index of titles, and the origin's last listing.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where a request lies | In a folder of requests, and deleted once committed | Lost. A show made in a studio would not carry it, the lab's shows are links into a cache that runs share, and origins would need to write to the storage |
| | In the show's own `published` file | **Chosen.** Every earlier release's copy is then a request, so old folders open with no migration, and no fixture changed. It is never deleted, since the catalogue takes each date once |
| | In a second file, with "no such file" meaning an old release | Lost. A copying tool may bring that file last, and a committed show would pass for an old one meanwhile |
| Which request may act | Only one for an id that the catalogue has never had | Too narrow. A publish that reaches the log but no origin could not bring a show back |
| | Also one that names the unpublishing that its publisher read | **Chosen.** It is a compare-and-set, so a restored request still cannot act |
| The order of versions | The order of the commits | Right for commands. Wrong for requests: one that an origin reads late would replace a newer version |
| | Requests by date, and dates by reading every stored show | What 0.6.1 did. It refused to publish beside an unreadable show |
| | Requests by date, and dates after the storage's last one | **Chosen.** It is one small file, which buckets already had to announce a publish |
| What an origin holds | Every listed name | Lost. A script for 0.6.1 that copies straight into a second origin's folder would sell half a show |
| | Names of the first listing, and later ones once their lengths are checked | Built first, since it keeps nothing on disk. Lost: a second reader showed that a new origin would sell a copy that had broken off before its first start |
| | Each name once its lengths are checked, noted on the origin's disk | **Chosen.** It first went by the name alone, which [sold half a copy](bugs/part-copy-over-served-folder-stays-on-sale.md). 0.6.1's notes have the same names |
| Protecting a served folder | Make it read-only | Not built. Repairs and deletes would each have to undo it, and root ignores it |

## What it gains

One origin with 1,000 shows in its folder sold single tickets to 64 connections of `wrk`, for 6 s after a warm-up. The cluster and `wrk` shared three cores of a busy machine, so the CPU time is the better figure. Old and new ran in turn, three times each.

| | 0.6.1 by id | 0.6.1 by title | Now by id | Now by title |
|---|---|---|---|---|
| Origin's CPU for an order, ms | 0.71, 1.29, 1.13 | 3.46, 4.75, 4.98 | 0.34, 0.27, 0.33 | 0.27, 0.22, 0.26 |
| Orders a second | 2,206, 895, 1,341 | 603, 314, 404 | 3,222, 4,268, 3,307 | 3,672, 4,874, 3,722 |
| p99, ms | 60, 150, 110 | 226, 460, 337 | 39, 32, 39 | 31, 25, 32 |

A sale by id never listed the folder, so its gain is that of not reading the show's small files. The listing and the index of titles were not measured apart.

The first commit took only 154 lines from the product, and later fixes put most of those back, where we had hoped for 900. The old entries must still replay, and `--keep`, the hand-back and the upgrade's list are new.

## What it costs

- A copy of a show that was committed needs `--keep` in another cluster.
- A publish without the cluster or the credential no longer brings back an unpublished show. The marks in the storage that allowed it are gone.
- An origin's check reads every index, where it read the newest 64. The lab had to learn to wait for that.
- In a bucket the check still trusts that the manifest came last. A listing of lengths would take 50 requests for a two-hour show and its indexes 7,200 more. `--keep` reads everything.

## Wrong guesses

- We expected to delete `made-from`, by letting the entry remember every film that had given a show. But a retagged file may be published twice before any cluster runs, so the copy must remember them too. What went is the logic that chose one film to state.
- We first withheld a late folder until its check had ended. But a disk that is mounted late brings every show at once, and 1,000 of two hours are 50 million files. A show on sale is now withheld only once its check has found a gap.
- We expected a refused twin to leave nothing. But its H.264 show may only be on its way, so it leaves a request, which the log skips until that is on sale.

## Handing back an unpublishing

A log that starts without some node may lack an unpublishing. To repeat it blindly could take down a show that was published again since, and to ask the operator each time leaves it on sale meanwhile.
Each publish gives its copy a new date, and an unpublishing lists the dates that it withdrew. So the node proposes it again with that list, and it acts only if the show has no other copy. Otherwise `status` asks.
