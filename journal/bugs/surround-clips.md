# Loud surround sound was clipped

**Found by** an independent model tester of video publishing.

**How it showed.** 5.1 in AAC went far over full scale as stereo, and the same in PCM did not.

**Cause.** ffmpeg keeps a downmix within full scale only for integer samples.

**Fix.** The downmix asks for it with `rematrix_maxval`. Ambisonics with a head-locked pair could clip too, and each part now has half its weight.

**Cost.** Such films are quieter than before.

**Test.** `WrongFilmsTest.loudSurroundStaysWithinFullScale`.
