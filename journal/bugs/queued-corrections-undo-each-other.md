# Of two corrections that waited, one was lost

**Found by** an independent model tester of corrections and notes.

**How it showed.** A cut and a new sound waited for the folder's lock. Both exited with 0, and the title had only the last.

**Cause.** Each read its source before the wait, and the commit checked nothing.

**Fix.** The commit carries a `Premise`: what the title sold when the command began. The log refuses it if that has changed. See [the decision](../versions-of-a-title.md).

**Cost.** The second command exits with 3 and must be repeated. Its stored copy is left until it is unpublished.

**Test.** `RandomVersionsTest`.
