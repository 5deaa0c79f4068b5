# `traces restore` succeeds while restored stores hold a show that it knows as deleted

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Put back last week's folders, and add last night's backup. A show had been deleted between the two. The command exited with 0, and the show's chunks were exported. An older backup gave the better answer, 3.

**Cause.** The restore looked for the show's chunks only if the delete was news to the operator's log. It took a logged delete to mean that the stores had carried it out, or had been rebuilt since.

**Fix.** A backup records how far each stream had come. Stores that share a stream with it and are behind it run on older copies of its disks. If they lack the delete and hold the show, the restore names the show and exits with 3, until the operator deletes it or gives `--despite-delete`. It erases nothing. A backup of version 0.6.0 does not record the streams, so it cannot tell.

**Rejected.** Ignoring the log would also put in doubt what stores that were rebuilt from nothing have rightly saved since the delete.

**Test.** `RestoredFoldersTest.aRestoreNamesADeletedShowThatIsBack` failed before the fix.
