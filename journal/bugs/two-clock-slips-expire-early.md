# Two clocks that slip at different times expire every trace

**Found by** an independent model tester of the trace stores.

**How it showed.** Two stores' clocks were each 100 days off for 4 s, one after the other. Chunks of that minute went, with a setting of 90 days.

**Cause.** A store voted by its own clock at first sight, and votes of any age were paired. A clock that was behind also dated new chunks in the past for good.

**Fix.** Stores tell each other their clocks and cutoffs. A store votes for the lowest cutoff that it and a peer have both shown for 60 looks, a second apart. It dates a mark by its own clock or its peers', whichever is later.

**Other ways and wrong guesses.** Waiting alone does not help with a clock that was behind: its mark stays old after the clock is put right.

**Cost.** Expiry comes up to two minutes later, so marks are five minutes less than a day apart. A store that hears no upgraded peer neither marks nor votes. `ExpiryTest` holds each day for 128 s of virtual time, not 8 s.

**Test.** `ExpiryTest.twoClocksThatSlipAtDifferentTimesDeleteNothing` and `RandomMovesAndClocksTest`.
