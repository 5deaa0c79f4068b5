# A running registrar whose folder is deleted stays ready

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Delete the folders of two running registrars. Both stay ready, and `lumen status` notes nothing. Kill the third, and `revoke` still exits with 0, though no registrar has the change in a file.

**Cause.** `LogFile.probe` and `LogFile.append` write to open channels, which works on deleted files. `LogFile.sealIsBroken` says no when the files are missing, so nothing notices or writes them anew.

**Fix.** Each sync, and each probe, fails if the log's file is gone. So the member is not ready, and confirms nothing until it has joined again and written the log anew.

**Cost.** One `stat` for each sync.

**Test.** `LogFileTest.aLogThatIsDeletedWhileOpenConfirmsNothingUntilItIsWrittenAnew`.
