# Times and queries were refused in the forms that the manual shows

**Found by** an independent model tester who followed the manual.

**How it showed.** HTTP refused `2027-03-01T19:30+01:00` with a Java error, and everything refused `+0530`. `GET /v1/viewings` with empty values got 400.

**Cause.** Times were read in four places, each by its library's default.

**Fix.** `TypedInput.time` reads them all, and an empty bound is none.

**Test.** `JsonTest` and `ViewingQueryTest`.
