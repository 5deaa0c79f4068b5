# A spreadsheet's set list was refused

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** Commas, quotes and a further column were refused. A row with no title became a song that was called by its end.

**Cause.** All the rest of a line was taken for the title.

**Fix.** Rows go through `CsvRows`, as every table does. A missing title is refused, and so is a comma that may belong to one.

**Cost.** After a tab, quotes around a whole title are taken off.

**Test.** `SetListTest.aSpreadsheetsRowsAreRead`, and `whatMayBeMeantInTwoWaysIsRefused`.
