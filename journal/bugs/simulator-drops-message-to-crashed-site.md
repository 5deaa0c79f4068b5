# The simulator lost what was sent to a crashed site

**Found by** a model that read the failures of [20,000 random schedules](../late-starts.md#twenty-thousand-more).

**How it showed.** In the schedule of seed 8,005,682 a viewer stalled for 4.3 s. It had asked a site that had just crashed, and never learned that the site was back.

**Cause.** `Pipe` dropped a message to a machine that was down. TCP repeats it, and the restarted machine then resets the connection.

**Fix.** The first message that meets a dead machine is repeated with TCP's backoff until the machine answers. Later messages start no timer of their own, since TCP sends nothing new after a timeout. So they no longer draw an early reset either.

**Not shown again.** Seed 7,003,462 was put down to the same cause, but passes on version 0.4.0.

**Test.** `TrialsTest.anAskThatMeetsACrashedSiteIsRepeatedUntilThatResetsIt`.
