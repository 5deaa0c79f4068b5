# A title with an invisible character passed for another

**Found by** an independent model tester who followed the manual.

**How it showed.** A title from a spreadsheet had a byte order mark, a space or a carriage return at an end. The new version was not sold under the title, and `unpublish` left it on sale.

**Cause.** Only a blank title was refused.

**Fix.** `publish` refuses such a title, unless the catalogue has it already, so that its show can be repaired. Joiners within a title are taken, since Persian and emoji need them.

**Not chosen.** A check in `Manifest`, which also reads stored shows.

**Test.** `TypedInputTest.aTitleThatWouldPassForAnotherIsRefused`.
