# An MP4 that ended between two fragments was a shorter show

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Its index stated 6 s, it ended after 3 s, and the publish exited with 0.

**Cause.** An MP4 was [cut short](cut-short-accepted.md) only if ffprobe also met damage, since a last frame may be held for long.

**Fix.** A file with an index of fragments must reach its stated length.

**Test.** `WrongFilmsTest.soIsOneThatEndsBetweenTheFragmentsOfItsIndex`.
