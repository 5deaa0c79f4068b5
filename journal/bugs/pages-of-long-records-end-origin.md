# Two pages of very long records ended an origin

**Found by** an independent model tester of limits.

**How it showed.** It happened once, and was not repeated on real processes for this fix.

**Cause.** A page was bounded in lines, and a line may be twenty times its usual size. Answers that waited for slow readers were not bounded at all.

**Fix.** A page is made from at most 16 MiB of lines, and the answers under way share 48 MiB.

**Cost.** More pages, if records are long.

**Test.** `FoundViewingsTest.anAnswerIsBoundedInBytes`.
