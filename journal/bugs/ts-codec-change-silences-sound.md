# A TS fell silent where its sound changed codec

**Found by** the model that fixed other bugs of films, from a tester's lead.

**How it showed.** AC-3 was followed by AAC in the same stream. The publish warned of damage and exited with 0, and the rest of the show was silent. An independent model tester also swapped the streams of picture and sound, and the show ended there.

**Cause.** ffmpeg keeps each stream's first codec.

**Fix.** `TransportHeaders` reads every program map, and the file is refused if the type of a stream in use changes. Types that one decoder reads count as one.

**Not chosen.** ffprobe's list of packets shows such a stretch as a dropout, and a count of decoding errors would refuse films with ordinary damage.

**Cost.** A TS is read once more.

**Test.** `BroadcastFilesTest.aChangeOfCodecIsNoSilence` and `butEnhancedAc3MayFollowAc3`.
