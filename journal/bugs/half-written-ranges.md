# A half-written table of addresses stopped valid viewers

**Found by** an independent model tester of the shop.

**How it showed.** While the same table was written again in place, a sale by country got 400, and a playing viewer was stopped for good.

**Cause.** An empty or cut table is a good table, and a refusal by country is final.

**Fix.** A range that a new table lacks keeps its country for a minute. It goes by range and not by address, since a cut table may have a wide range and lack a narrow one inside it. Waiting for the file to settle would fail at any pause of the writer, and delay every edit.

**Cost.** A removed range counts for a minute more, and takes its heap as long. A node that starts in mid-write has no earlier table.

**Test.** `AddressRangesTest.aTableThatIsWrittenAgainInPlaceChangesNoCountryAtAnyByte`.
