# A TS that moved to other streams after 30 s was cut there

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The [refusal](ts-new-pids-cut-show.md) worked only within ffprobe's first 30 s. Later, the show fell silent or ended, with exit 0.

**Cause.** ffprobe gives no length for the packets of a stream that it finds late, and lists none at all of a program that it finds late.

**Fix.** `Handovers` goes by the packets' times. Those of pictures come from `TransportHeaders`, which reads the file itself.

**Test.** `BroadcastFilesTest.aMoveAfterTheProbeIsFoundToo`.
