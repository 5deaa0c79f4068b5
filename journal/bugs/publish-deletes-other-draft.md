# A publish deletes the work of another that was interrupted

**Found by** a model tester of publishing.

**How it showed.** `publish B --video` waited for the folder's lock. `publish A` was interrupted, B took the lock, and deleted A's draft, which can be a day's encoding.

**Cause.** A folder had one draft, and a publish cleared it unless it had the same recipe.

**Fix.** `Drafts` renames another recipe's draft aside, and takes up its own from among those. A draft goes only when it is finished, or its title is unpublished. One with no recipe has no segments, and is still cleared.

**Not chosen.** Naming every draft by its recipe needs no renames, but would need a migration for the drafts that 0.5.0 has left. Letting a new version of a title replace its older drafts would again delete what the command had not made.

**Cost.** Abandoned drafts stay on the disk. `shows` names them.

**Test.** `DraftsTest`.
