# Removing a trace group loses what a site saved there after the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** Run two trace groups and two sites, and remove a group by the manual, but miss one site when you copy the file and restart. After the backup, upload through that site. `traces forget` exits with 3, names the site and says to restart it. Do so, repeat `forget`, restore, and erase the group's folders. Each command exits with 0, and the export lacked 24 of 72 saved chunks. If both sites restart before the backup, none is lost.

**Cause.** `SiteStores.checkUnused` is the only check that no site uses the group, and it runs in `forget`, after the backup. Nothing ties the backup to it, and its advice does not mention a new backup.

**Fix.** With several groups, `traces backup` first asks the sites which they use. If only some use a group, it names those and exits with 3. The advice of `forget` now includes a new backup, for a site that was silent at the first.

**Cost.** A backup also exits with 3, though it is whole, while sites are being restarted for a new group.

**Test.** `TraceBackupsTest.aBackupNamesTheSitesThatStillUseAGroupWhichOthersHaveLeft`.
