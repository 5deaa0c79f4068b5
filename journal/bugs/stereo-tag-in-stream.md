# Two eyes were shown as one sphere

**Found by** an independent model tester of video publishing.

**How it showed.** H.264's own message said that each frame held two eyes, and the show had both.

**Cause.** Only the container's tag was read.

**Fix.** With no such tag, the first key frame is probed. HEVC with that message is refused, since ffprobe does not say which packing it names.

**Wrong guess.** The first test packed the eyes top and bottom, and passed without the fix, since it looks only at the top row of tiles.

**Test.** `OrdinaryFilesTest`, the film `packed-in-the-codec.mkv`.
