# Disks from before a rebuild erase a show through another group

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A show's traces had been deleted once, and the stores were later rebuilt from nothing. Then one store started on its old disk, or a whole old group was added again. Every chunk of that show that had been saved since was erased, and exports exited with 0.

**Cause.** Rebuilt stores save in generation 0. [Origins](old-disk-erases-rebuilt-show.md) keep an old delete of a higher generation from a store's peers, but groups copied each other's deletes unchecked.

**Fix.** Groups of one cluster have a disk's claim in common, since each copies the others' before it saves. A store now holds another group's list back until it has seen all of it. It refuses the list if they have no claim in common and differ in a show's generation. Both sides do so, or one claim would join them. The store that does not vote says why. An export or backup fails if such a delete would hide a chunk.

Version 0.4.0 made no claims. So lists that name no store in common still pass if they know the same groups, or some of them and one was forgotten. A store that has not caught up also answers other groups only once it has heard a peer that is not foreign. That guess left [one case](disks-of-04-erase-through-other-group.md), and was later removed.

**Rejected.** Going by the record that a restore leaves of a show's delete: stores may be rebuilt without a restore. Going by the delete's time: clocks may be wrong. Refusing only the delete: the groups would then number the show apart, and an export would hide the chunks of one.

**Cost.** A delete that is copied from another group takes effect one round trip later. An old group is refused even if only the rebuilt stores have deleted a show. Its traces can be exported with a cluster file that lists it alone.

**Limit.** Lists whose generations happen to be equal needed [a further fix](old-group-brings-deleted-show-back.md). An empty disk in a group that holds no chunk takes any list.

**Tests.** `RebuiltClusterTest`.
