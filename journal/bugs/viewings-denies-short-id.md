# `viewings` finds nothing by the id that it prints

**Found by** an independent model tester who followed the manual.

**Cause.** The table prints eight digits of an id, and sites match only whole ids. The command exited with 0.

**Fix.** `ViewingSearch` completes eight digits or more from the shows that were watched and their titles' versions. That asks the sites for all records in the span.

**Test.** `WholeFilmTest.theTwinsViewingsAreFoundByTheIdOrItsFirstDigitsAndJsonHasAllDays`.
