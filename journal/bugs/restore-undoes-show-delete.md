# A restore undoes a show's delete in rebuilt stores

**Found by** an independent model tester of the operator's tools.

**How it showed.** A show was deleted over HTTP before a backup, and again after a rebuild. Both deletes had generation 1, so a restore took the second for known and put the chunks back.

**Cause.** A delete was known by its generation alone, which rebuilt stores counted from 1 again.

**Fix.** Stores report generations above the restored records too. A backup also lists [the announcements](failed-show-delete-returns.md), each with its time, and knows a delete only if it shares one with the stores.

**Cost.** `backup.json` has a new field, `intents`. Older backups are read as before.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
