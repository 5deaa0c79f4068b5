# `unpublish` passed over a coming showing while every origin was down

**Found by** a model that listed the gaps of its own fixes.

**How it showed.** With no origin running, `unpublish` took down a show whose public showing was still to come. It printed a warning, and exited with 0.

**Cause.** Only origins gave the list of showings, though the control log holds it.

**Fix.** The log's members give it too, after a read of the log, and the command takes the first answer. An unpublishing needs those members anyway. Registrars of 0.6.0 do not answer, so the warning stays for an upgrade.

**Not chosen.** Refusing while no origin answers, since a takedown may be urgent. A new kind of log entry that asks, which members of 0.6.0 would read as a cancel.

**Test.** `WholeFilmTest.andWhileEveryOriginIsDown`.
