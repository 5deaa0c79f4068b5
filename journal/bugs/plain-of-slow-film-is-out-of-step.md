# A slow film's rendition had its first frames out of order

**Found by** an independent model tester of corrections.

**How it shows.** At one frame a second, the first frames' times were seconds off.

**Cause.** It was not traced in full. The likely cause is that x264 holds back more than the 10 s for which the muxer waits, so the muxer shifted all times by the sound's first packet, and the picture's first times wrapped.

**Fix.** Pictures are now encoded first, and joined with the sound by a run that waits for both streams. Films under three frames a second get no B frames, since a last segment of one or two frames would not be delayed like the others.

**Cost.** Such films take somewhat more bits.

**Test.** `PlainRenditionTest.everyFrameIsThereInOrderAndInStepAlsoAfterACut`.
