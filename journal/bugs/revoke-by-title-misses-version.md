# `revoke --show TITLE` could miss a version and succeed

**Found by** the model that fixed the bugs of tickets and keys, by reading.

**How it showed.** One version's manifest could not be read, so nobody knew its title. The command covered the other versions and exited with 0.

**Cause.** Only `unpublish` asked `ShowVersions` for its doubts.

**Fix.** `revoke` names them too, and exits with 3.

**Test.** `FullAnswersTest.aRevocationByTitleFailsIfAShowsTitleCannotBeRead`.
