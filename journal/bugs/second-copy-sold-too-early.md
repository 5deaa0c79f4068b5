# A show that was copied in again was sold before its last sharp tiles arrived

**Found by** the model that made [an earlier fix](chmod-stops-sale-of-scratched-show.md), as its cost.

**How it showed.** A show's folder was deleted and copied in again. The origin sold it once the base layers were there.

**Cause.** The origin could not tell a new copy from a `chmod`, and asked of both only that they can play.

**Fix.** It also notes the manifest's inode number, time of birth and time of last writing, none of which a `chmod` moves. If one differs, the copy needs every file.

**Not chosen.** The inode number alone, since a new file often gets that of a deleted one. A mark in the show's folder, since tools would copy it too.

**Cost.** A copy of a show that had lost a pack is not sold until it is repaired. A tool that keeps dates still passes for a `chmod` if it overwrites the manifest in place, or if it gets the same inode number on a file system without times of birth.

**Test.** `HeldCopiesTest.aSecondCopyIsSoldOnlyWithItsLastSharpTiles`.
