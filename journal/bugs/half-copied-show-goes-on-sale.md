# A show went on sale while it was still being copied in

**Found by** the model that fixed other bugs of shows, by reading.

**How it showed.** A new show's manifest and date were in an origin's folder before its segments. The origin listed and sold it.

**Cause.** Only a show that had been unpublished was checked for missing files.

**Fix.** A show that no origin has listed yet must have all its files. Until then `shows` calls it unfinished.

**Not chosen.** To check at every start would take a show off sale for one lost file. A bucket is not checked, since a two-hour show takes 51 pages to list. `publish` sends its manifest last, and so should any other tool.

**Test.** `UnseenCopyTest.aShowThatWasNeverUnpublishedGoesOnSaleOnlyWithItsLastFile`.
