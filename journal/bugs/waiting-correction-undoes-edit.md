# A correction that waited undid an edit

**Found by** an independent model tester of corrections and notes.

**How it showed.** The notes were edited while a cut waited for the folder. The cut went on sale with the notes from before.

**Cause.** It read them before its work.

**Fix.** It reads them after its work, and the log refuses the commit if they have changed even since. The opposite race, an edit by title that commits just after a correction, is refused too. See [the decision](../versions-of-a-title.md).

**Cost.** Either command may have to be repeated.

**Test.** `RandomVersionsTest`.
