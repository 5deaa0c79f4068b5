# After a restore, `retire-tickets` ended tickets of a key that was newer than the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** Back up each machine's data and keys, rotate the ticket key, and sell a week's ticket. Restore, start, and copy the present keys again. After the next rotation `retire-tickets` kept the first key for a year, but retired the second, and the ticket was refused.

**Cause.** An origin [keeps its keys](restored-image-lets-keys-retire.md) once for each restore, and so only those that it holds at its start.

**Fix.** Those notes also tell when the restore was. The command keeps every key that was made before then and has no note, for as long as the others. Nothing new is stored.

**Rejected.** To keep every key that first appears after a restore needs no clock, but then none could be retired for a year after each reboot.

**Limit.** The operator's clock dates the key, and an origin's the restore. They must agree to within the time between the two.

**Test.** `RestoredKeysTest`, which also sees a later key retired.
