# A `chmod` stopped the sale of a show that lacked one pack

**Found by** an independent model tester of the fixes.

**How it showed.** A show that had lost a pack of sharp tiles was sold until a `chmod -R` of its folder, and then got 503.

**Cause.** A copy's arrival is the time of its manifest's last change, which `chmod`, `chown` and hard links also move. The origin asked for every file again.

**Fix.** A copy on sale that this origin has passed before needs only its indexes and base layers. A file's time of birth would tell the two cases apart, but not every file system keeps one.

**Cost.** A show that is copied in for a second time could be sold before its last sharp tiles arrived, until [a later fix](second-copy-sold-too-early.md).

**Test.** `ServedCopyTest.soItIsAfterAChangeOfItsFilesModes`.
