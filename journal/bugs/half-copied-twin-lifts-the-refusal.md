# A half-copied twin let `publish` take H.264 off sale

**Found by** an independent model tester of the fixes, as a lead from reading the code.

**How it showed.** A title was on sale in H.264, and a new film's H.264 folder was half copied in. `publish --codec av1` of that film exited with 0, and the title was then sold only in AV1.

**Cause.** The command counts a stored twin by its manifest and date, since the cluster may be stopped. It then committed the AV1 show, which the origin would have kept waiting.

**Fix.** Before it commits, the command judges by the catalogue alone. It exits with 3, and the stored show goes on sale with its twin.

**Not chosen.** Checking every file of a stored twin. While the cluster is stopped, a show on sale that has lost one file would look like half a copy, and a repair would part it from its twin.

**Test.** `TwinsIT.aHalfCopiedTwinLetsNoPublishTakeH264OffSale`.
