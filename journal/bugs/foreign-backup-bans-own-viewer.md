# Another cluster's backup bans a viewer who has no chunks here

**Found by** independent model testers, first by reading and then on real processes.

**How it showed.** A restore repeated another cluster's delete of a name that was somebody else's here. Her viewing records were erased, her chunks in the cluster's own backup could never be restored, and both restores exited with 0.

**Cause.** The [earlier fix](restore-erases-own-viewers.md) held such a delete back only if the stores had chunks under the name.

**Wrong guess.** That a foreign backup cannot be told from one's own after a rebuild, so that the ban had to stand and could only be counted in the output. The keys outlast a rebuild.

**Fix.** A backup names the digest of its cluster's `ca.pem`. If that differs, the deletes of viewers that neither the stores, the log nor the sites know are held back, and the restore exits with 3 until `--viewers` says whose the names are. The backup's own chunks of those viewers stay out either way.

**Cost.** A move to a cluster with new keys needs `--viewers same`. So does a backup of version 0.4.0, or from before a new authority, once all three have lost its deletes.

**Test.** `TraceStoresIT.aRestoreIntoOtherStoresDecidesNothingThatItCannotKnow`.
