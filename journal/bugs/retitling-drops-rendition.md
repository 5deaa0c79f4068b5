# A retitling lost the rendition of a source that was unpublished meanwhile

**Found by** an independent model tester of the shop.

**How it shows.** The command exited with 0, and the show was on sale without HLS.

**Cause.** One `false` meant both that the source was gone and that the cut left no segment.

**Fix.** Copying a rendition succeeds or throws. A cut always leaves one, since its end is now kept.

**Cost.** None.

**Test.** `PlainRenditionTest.aRetitlingFailsIfItsSourceGoesMeanwhile`.
