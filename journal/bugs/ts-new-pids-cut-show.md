# A TS was cut where its program moved to other streams

**Found by** an independent model tester of the clients and connectors.

**How it showed.** After a switch of encoders the show ended, with exit 0.

**Cause.** One stream index is decoded, and a TS states no length to check against.

**Fix.** The file is refused if another stream of the same type has most of its packets where the picture or the sound has none.

**Failed attempts.** ffmpeg's `-merge_pmt_versions` keeps the old indexes, but the demuxer holds the old stream's last frame back until the end of the file. It then counts as a jump of the clock, and a film of 4 s gave 6. The same late packets defeated the first refusal, which looked for streams that begin after the picture's very last packet. The second looked only at where streams begin and end, and another tester showed that it took a program which moves away and back for a dropout.

**Test.** `BroadcastFilesTest.aRecordingThatMovesToOtherStreamsIsNotCutThere` and `aPartOnOtherStreamsIsNoDropout`.
