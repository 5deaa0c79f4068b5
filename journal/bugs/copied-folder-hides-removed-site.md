# A copy of a removed site's folder passed for the original

**Found by** a model, by reading, and then shown on real processes.

**How it showed.** A site was taken out of the cluster file, and one with a new id started on a copy of its folder. A viewer's delete then exited with 0, while her records stayed in the original.

**Cause.** A site that found another's id in its folder [said that the other's records were now its own](renamed-site-counts-as-removed.md). The id is copied with the folder.

**Fix.** At each start a site writes its id, its folder's device and inode, and the kernel's boot id to the file `.place`. Its successor speaks for it only if all of those match.

**Rejected.** Device and inode alone, which a copy of a whole disk keeps. To speak for no former id at all, which would bring the other bug back.

**Cost.** If the machine rebooted between the two ids, or the old one last ran an earlier release, the operator must run `viewings --forget-site`, as the commands say.

**Limit.** The nodes remember ids, not folders. Nothing names a folder that a site left behind when it moved under the same id.

**Test.** `DataFolderTest.aSiteSucceedsAnotherInItsFolderButNotInACopy`.
