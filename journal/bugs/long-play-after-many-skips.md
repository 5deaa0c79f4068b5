# A long play after 64 skips was not counted

**Found by** an independent model tester of the storefront.

**How it showed.** A viewer skimmed 64 parts and then watched on. That longest part was not in the record.

**Cause.** The part under way came in pieces, and each was dropped as the shortest of 65.

**Fix.** `PlayedParts` never drops the part that was just added, and a stay offers its parts whole. A record keeps 256.

**Cost.** The longest record grows by about 2 kB.

**Test.** `PictureWatchTest.aLongPartGrowsFromShortStaysThoughTheRecordIsFull`.
