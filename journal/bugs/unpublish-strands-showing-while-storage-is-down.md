# `unpublish` passed over a coming showing while the storage was down

**Found by** an independent model tester of the fixes of deletes.

**How it showed.** With the origins' storage down, `unpublish` took down a show whose public showing was still to come.

**Cause.** To save a timeout, it asked for showings only those origins that had listed their storage.

**Fix.** It asks all origins, while they look at their storage. If none answers, the show still goes down, since a takedown may be urgent, and the command says that it could not check.

**Test.** `WholeFilmTest.soItDoesWhileTheStorageIsDown`.
