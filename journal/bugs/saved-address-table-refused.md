# A saved table of addresses was refused

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** Quotes, semicolons, a heading, an empty row or column, or an address with no length had the table refused.

**Cause.** Lines were split at bare commas.

**Fix.** `CsvRows` reads it. A file of 0.7.0 keeps its digest, so `status` sees no difference in an upgrade.

**Cost.** The server's jar gains Commons CSV. Nodes of 0.7.0 refuse the new forms.

**Test.** `AddressRangesTest.aTableIsReadAsASpreadsheetSavesIt`.
