# A large show's delete holds up a viewer's purge

**Found by** an independent model tester of the trace stores.

**How it showed.** A viewer was deleted 4 s after a show of 400,000 viewings. Its chunk stayed in the stores' files for minutes.

**Cause.** A purge rewrote no file until it had erased every slot, at 64 a tick. A large expiry held it up in the same way.

**Fix.** After 400 ticks of erasing, of whatever kind, a purge rewrites what has been noted so far. The viewer's bytes then left in 47 s, in one run with all three stores on three shared cores.

**Cost.** Tables at the ends of each stretch are rewritten twice. `lumen_traces_unpurged_deletes` still falls only when the whole purge ends.

**Test.** `PurgeTest.aViewersBytesDoNotWaitUntilALargeShowIsErased`.
