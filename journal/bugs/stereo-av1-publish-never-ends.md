# Publishing a film in AV1 never ends

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Make a film with `ffmpeg -f lavfi -i testsrc2=s=768x768:r=2:d=2 -pix_fmt yuv420p film.mp4`, and publish it with `--eyes top-bottom --codec av1`. In three of three runs one ffmpeg spun on a core, once for over nine minutes, and the command stayed at 0%. H.264 works, and in AV1 so did color bars, and the same pattern at 1920 x 1920.

**Cause.** Debian's SVT-AV1 1.4.1 loops on some pictures when it has both `-crf 63` and a cap (`mbr`). `SvtAv1.tileOutput` gives it both for the coarsest trial of `LadderCalibration`. The same row ends at once without the cap, or at 8 or 36. `Ffmpeg.Command.run` waits with no limit.

**Wrong guess.** It seemed that the encoder sought a factor beyond the last, to meet its cap. But the row ended at once with caps from 20 to 60,000 kbps, and looped with 71,000 to 80,000, which is the cap of a trial. At 3, 5, 30 and 60 frames a second it ended with that too. So the cap for one frame is too large, and probably overflows.

**Fix.** The cap is at most 30,000 kbit a frame.

**Cost.** An AV1 film of two frames a second may get a new id.

**Test.** `SvtAv1Test`.
