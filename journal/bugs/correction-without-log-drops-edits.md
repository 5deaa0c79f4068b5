# A correction without the log dropped every edit

**Found by** an independent model tester of corrections and notes.

**How it showed.** `publish --from` ran while the log was out of reach. The new show went on sale with the film's own chapters and captions.

**Cause.** No answer from the log was taken for no edits.

**Fix.** With a silent log the command does nothing. With the cluster stopped it corrects only a show that was itself published that way, and its request carries the `Premise`, which the log checks as it would a commit's. See [the decision](../versions-of-a-title.md).

**Cost.** A show that a cluster has committed can be corrected only while that runs.

**Test.** `CorrectionsIT.aCorrectionWithoutTheLogIsSoldOnlyIfItLosesNoEdit`, `RandomVersionsTest`.
