# `revoke --show TITLE` missed the version that only a stopped origin knew

**Found by** an independent model tester of the core.

**How it showed.** An origin with a folder of its own sold a ticket for a new version, and crashed before another node had asked it. `revoke --show TITLE` exited with 0, and the ticket played once that origin was back.

**Cause.** The command [doubted its list of versions](revoke-by-title-misses-version.md) if an origin gave none, unless that origin was known to be stopped. A stopped origin learns of the revocation, but only for the versions that it names.

**Fix.** A stopped origin is excused only if one that answered has the same folder or bucket. Otherwise the status is 3.

**Test.** `FullAnswersTest.orIfAStoppedOriginHasAFolderOfItsOwn`.
