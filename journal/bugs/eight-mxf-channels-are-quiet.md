# Stereo in eight MXF channels was 10 dB too quiet

**Found by** the model that fixed other bugs of films, from a tester's lead.

**How it showed.** A tone of 0.5 on the first two of eight untagged channels came out at 0.17.

**Cause.** ffmpeg took them for 7.1, and left room for all eight in the downmix.

**Fix.** If the other six are silent, the first two are used. If not, they may be surround sound or other languages, and the file is refused.

**Cost.** Untagged 7.1 in MXF was published before, and must now be exported in another way.

**Test.** `BroadcastFilesTest.eightChannelsOfAnMxfAreAPairOnlyIfTheRestIsSilent`.
