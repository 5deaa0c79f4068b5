# A site that starts with its clock behind erases the viewings that were under way

**Found by** an independent model tester of the core.

**How it showed.** A site crashed, and came back with only its own clock 40 days behind. `lumen viewings` left out the viewings that had been under way, and a minute later they were erased.

**Cause.** The site filed them under its own date before it had heard the stores. Queries skip files by their date, and a date that the site had not seen in use got its age from the wall clock.

**Fix.** A record is filed under its own date. A site also saves the dates that it uses before it has heard the stores, and their age counts from when it has.

**Rejected.** Writing no records until the stores are heard: a crash while they are down would lose them.

**Cost.** A record that a fast clock dated before the stores were heard still stays until that date is old.

**Test.** `ViewingsTest.aSiteThatStartsWithItsClockBehindFilesTheLastViewingsUnderTheirOwnDate` and `RetentionTest.recordsThatASlowSiteDatedBeforeItHeardTheStoresGetTheirWholeTime`.
