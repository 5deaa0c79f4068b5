# `viewings` finds nothing for a show's id in upper case

**Found by** an independent model tester of the operator's tools.

**How it showed.** `viewings --show ID` printed no records and exited with 0, though `ticket` took the same text.

**Cause.** Ids were compared by case. Names were compared by code point too, though a delete takes two spellings of "zoë" for one viewer.

**Fix.** Ids match in either case, and names in either composition.

**Cost.** A query by id, or by a name that is not ASCII, parses every line.

**Test.** `ViewingsTest.anIdIsFoundInEitherCaseAndANameHoweverItIsComposed`.
