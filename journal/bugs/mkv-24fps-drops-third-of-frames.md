# A plain MKV lost a third of its frames

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A film of 24 frames a second with AAC, as ffmpeg writes it by default, gave the frames 0, 0, 2, 2, 3, 5, 5 and so on, with exit 0.

**Cause.** AAC's priming puts the picture half a frame after the sound, and MKV rounds times to milliseconds. The `fps` filter so rounded each frame now up, now down. Any film whose times waver does that whenever it drifts through that phase.

**Fix.** Before `fps`, each frame is put right after the last, unless it is due three quarters of a frame from there. To move the phase would only have moved the fault to other films.

**Cost.** A frame may be shown up to three quarters of its length early or late, in place of a half.

**Test.** `FrameOrderTest`.
