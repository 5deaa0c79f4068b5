# A restore leaves a republished show unsellable, and names it nowhere

**Found by** a tester of the control plane, on real processes.

**How it showed.** A show in a bucket was unpublished and published again. After a restore, sales got 503, and `control lost` was empty.

**Cause.** A lost publish was noted only if the log did not sell the show. It did, under the prefix that the unpublishing had emptied.

**Fix.** A later return under another prefix is noted too.

**Test.** `ShowCatalogueTest.aLostReturnUnderAnotherPrefixIsNamed`.
