# A setting that is read half saved expires traces

**Found by** an independent model tester of the operator's tools.

**How it showed.** `keep_traces_days: 365` reached a shared file as `3` for 1.2 s, and chunks of 40 days went.

**Cause.** Each store cast a final vote at its first sight of a setting.

**Fix.** See [the two clocks](two-clock-slips-expire-early.md): a cutoff must last a minute.

**Cost.** As there.

**Test.** `ExpiryTest.aSettingThatEveryStoreReadsHalfSavedDeletesNothing`.
