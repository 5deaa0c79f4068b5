# A transport stream that was cut short was published

**Found by** an independent model tester of video publishing, as the limit of [an earlier fix](cut-short-accepted.md).

**How it showed.** A copy that was broken off gave a shorter show, with status 0.

**Cause.** A transport stream states no length.

**Fix.** It must end with whole packets. That also finds a download whose rest is still zeros. A cut exactly between two packets, as one in 47 cuts at blocks of 4,096 bytes is, leaves the same bytes as a recorder that was stopped there, so no reader can tell.

**Cost.** A recording that does end inside a packet must be copied with ffmpeg first, as the refusal says.

**Test.** `WrongFilmsTest.soIsATransportStreamThatEndsInsideAPacket`.
