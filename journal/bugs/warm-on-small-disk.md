# Warming reported success on a disk that was too small

**Found by.** An independent model tester of the shows.

**How it showed.** The disk had less room than `cache_disk_mb`. The command exited with 0 and listed 100%.

**Cause.** A full disk evicts, and [nobody counted](warm-evicts-itself.md) what was left.

**Fix.** The site counts the whole segments at the end, and answers 507.

**Test.** `WarmIT.segmentsThatAreLostMeanwhileFailTheCommandAndAreNotListed`.
