# A new sound from a transport stream came early

**Found by** an independent model tester of corrections.

**How it shows.** With a film whose sound begins 1.2 s after its picture as `--new-sound`, all sound came 1.2 s early.

**Cause.** ffmpeg counts a transport stream's time from the earliest stream in use, and only the sound was in use.

**Fix.** The picture is sent to nowhere in the same run, as when a film is published. Such a sound has a new digest, so a repeat makes a new show and does not find the wrong one.

**Cost.** None.

**Test.** `NewSoundTest`.
