# The upgrade stopped the sale of a show that lacked one pack

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** Version 0.6.0 sold a show that had lost one pack of sharp tiles, and it played to the end. After the upgrade each sale got 503.

**Cause.** The [check of copies](half-copy-counts-as-held.md) is made once, and so takes any missing file for an unfinished copy. At the first start it met copies that had been on sale for long.

**Fix.** An origin that finds its copy of the log, but no note of its checks, records the time of the upgrade. A copy that arrived before that, and that the catalogue sells, needs only its indexes and base layers. So it is sold if it can play, and half a copy still is not.

**Not chosen.** Asking only for base layers of any show on sale: a second origin would sell a copy that is still arriving. Trusting every old copy: 0.6.0 may hold half of one.

**Cost.** An origin that loses its data folder checks every copy strictly again.

**Test.** `ServedCopyTest.aScratchedShowIsStillSoldAfterTheUpgradeIfItCanPlay`.
