# An idle registrar stayed ready on a full disk

**Found by** a model, by reading the registrar's probe.

**Cause.** The probe wrote one byte over the same place each time. That needs no new block, so the disk showed as full only when a change did not fit.

**Fix.** It writes a whole block, and then empties the file.

**Test.** `LogFileTest.aProbeNoticesADiskThatHasFilledUp`, on a real file system of 1 MB.
