# No command mended a plain rendition

**Found by** an independent model tester of corrections.

**How it shows.** With one segment cut short, publishing again with `--plain` exited with 0 and changed nothing.

**Cause.** A rendition counted as whole if each file had its name.

**Fix.** `PlainFolder.checked` reads every byte. A rendition that fails is made again, and the files that differ are replaced. One of 0.7.0 has no digests, so its files must be whole boxes of MP4, which finds any that is empty or cut short.

**Cost.** A repeat or a correction reads the whole rendition, also from a bucket.

**Test.** `PlainRenditionTest.aGrainyFilmKeepsItsRateAndGivesTheSameBytesWhichMendAnyDamage`.
