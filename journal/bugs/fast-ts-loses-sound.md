# A fast transport stream was published silent

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A TS of 60 Mbps whose sound began 0.8 s after its picture gave a show with no sound, and exit 0.

**Cause.** ffprobe reads 5 MB by default, which is 0.67 s of that film. It reported the sound with no channels, and such streams were left out, since a TS may declare streams that it never fills.

**Fix.** Every run probes up to 30 s and 2 GB. A file whose only sound has packets but is still unknown then is refused.

**Cost.** For a file that declares a stream and never fills it, each run of ffmpeg first holds 30 s of the file in memory.

**Test.** `BroadcastFilesTest.aFastStreamKeepsSoundThatBeginsLate` and `soundThatBeginsTooLateToBeReadIsNotLeftOut`.
