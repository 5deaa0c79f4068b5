# A refund of one version ended another's ticket

**Found by** an independent model tester of the storefront.

**How it showed.** Two H.264 versions shared an AV1 twin. A refund by the old one's id also ended the viewer's ticket for the new one. `viewings --show` likewise listed the other version's viewers.

**Cause.** The id was widened to its twin, and a revocation ends every ticket that names an id.

**Fix.** `Version.toRevoke` leaves out a twin that is shared. Every ticket of the version names its H.264 show anyway. See [the decision](../versions-of-a-title.md).

**Cost.** A ticket that was sold in AV1 alone, of a film that now has two H.264 shows, is refunded by its own id, its order or the title.

**Test.** `VersionTest.aRefundOfOneVersionSparesAnotherThatSharesItsTwin`.
