# The release archive's manual has dead links

**Found by** an independent model tester who followed the manual.

**Cause.** Twelve links lead to files in the source tree, which the archive left out. Links were checked only in a checkout.

**Fix.** The archive holds those files.

**Test.** `ReleaseIT.itsManualHasNoDeadLink`.
