# A show was half deleted while it was copied to an origin, and went on sale

**Found by.** An independent model tester of the shows.

**How it showed.** A show was unpublished, published again elsewhere, and copied in with `tar`. The origin deleted what had come before the stamp, and put the rest on sale.

**Cause.** A copy with no stamp yet counted as one with stamp 0, which is a restored one. A stamp and a manifest were enough for a return.

**Fix.** Once an unpublishing has been carried out, a copy with no readable stamp is left alone, and `shows` names it. It is deleted only when it has had every other file for 30 s, as a restored copy of version 0.3 may. A show returns only when every file is there. In a bucket the stamp is deleted last, so that a failed delete does not look like an arriving copy.

**Cost.** The tail of a restored copy, which comes after its old stamp was seen and deleted, stays until `unpublish` is repeated. A copy that begins before the origin has first carried out the unpublishing is still deleted, but what is left of it is not sold.

**Test.** `OwnFoldersIT.aShowThatIsCopiedInAfterAnUnpublishingIsNeitherDeletedNorSoldUntilItIsWhole`.
