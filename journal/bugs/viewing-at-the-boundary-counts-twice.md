# A viewing that began where two spans met counted in both

**Found by** an independent model tester of the storefront.

**How it showed.** `until=T` and `since=T` each counted a viewing that began in the millisecond T.

**Cause.** Both ends of a span were included.

**Fix.** A span includes its start and not its end.

**Cost.** A program that asks for `until=T-1` now misses that one millisecond, and should ask for `until=T`.

**Test.** `ViewingReportsTest.aViewingAtTheEndOfASpanBelongsToTheNext`.
