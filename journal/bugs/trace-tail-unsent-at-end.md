# The last seconds of a show are missing from the trace

**Found by** an independent model tester of the player library.

**How it showed.** A viewer stayed on the end screen and switched the headset off. `stats()` had said that nothing was pending.

**Cause.** Only a full chunk, a pause or a seek cut the samples in hand.

**Fix.** The end of the show cuts them too, as it did in the page. So does a stop, so that `stats()` counts them.

**Cost.** None is known.

**Test.** `TraceKeepingTest.theLastSamplesAreSentWhenTheShowEnds`.
