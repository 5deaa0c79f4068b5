# The file `av1-only` did not put a waiting AV1 show on sale

**Found by** an independent model tester of the fix that makes half a pair wait.

**How it showed.** The operator created the file, as `lumen shows` advises. Sales still got 404, until somebody listed the shows again.

**Cause.** An origin read a folder again only if it had not been whole. A copy that waits is whole.

**Fix.** One that waits is read again too.

**Cost.** A few small reads at each look, for each show that waits.

**Test.** `TwinsIT.theMarkToStandAloneEndsItsWaitUnasked`.
