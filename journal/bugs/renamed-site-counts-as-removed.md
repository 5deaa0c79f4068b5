# A site that was given a new id counted as removed

**Found by** the model that fixed the bugs of tickets and keys, by reading.

**How it showed.** A site got a new id and kept its data folder, as the manual allows. `viewings` then exited with 3, though it had every record. It told the operator to erase that folder, which would have lost them.

**Cause.** [`SiteDisks`](removed-site-takes-viewings.md) knew only that the old id had run, and had left the cluster file.

**Fix.** A site that takes a folder over says so for the old id, once it has caught up. If it stops before that, or cannot tell the folder [from a copy](copied-folder-hides-removed-site.md), the operator says it with `--forget-site`, and the message now warns against erasing a folder that is in use.

**Test.** `FullAnswersTest.nothingIsMissedOfASiteThatGoesOnInItsFolderUnderANewId`.
