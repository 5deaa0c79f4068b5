# A show's repeated delete counts chunks that stay

**Found by** an independent model tester of the trace stores.

**How it showed.** A delete over HTTP with a generation that had been reached said that 12 chunks went, and none did.

**Cause.** The count ignored the generation.

**Fix.** Such a delete counts 0.

**Cost.** None.

**Test.** `LedgerTest.aShowsDeleteThatIsRepeatedCountsNoLaterChunk`.
