# `viewings` finds nothing for a show's id in upper case

**Found by** an independent model tester of the operator's tools.

**How it showed.** `viewings --show ID` printed no records and exited with 0, though `ticket` took the same text.

**Cause.** Ids were compared by case.

**Fix.** They match in either case.

**Rejected.** A first version also matched names by their Unicode normal form. Such names are different viewers, so it would have shown one the other's records.

**Cost.** None.

**Test.** `ViewingsTest.aShowsIdIsFoundInUpperCaseToo`.
