# A viewer who browses previews loses records

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** One viewer opened a show 35 times in a row, and only about twenty viewings had a record.

**Cause.** To keep one ticket from pushing everybody else's records out, a viewer could begin twenty records at once and then one in 10 s. A person can be faster.

**Fix.** The limit is 300 at once and then one a second. A start now costs a viewer's allowance of time, as a stall does, so the metrics stay bounded without the limit on records.

**Cost.** A program with one ticket can write about 37 MB of records a day, where it could write 4.

**Test.** `ViewingsTest.aViewerWhoBrowsesPreviewsForHoursHasARecordOfEach`.
