# A repeated film banged where it began again

**Found by** an independent model tester, who decoded a film of 2 s that `--seconds` had repeated to 4.

**How it showed.** At the seam the sound peaked at four times its level.

**Cause.** A repeat was a copy of the first segments, sound included. Opus predicts each packet's energy from the packet before, and the encoder had made the first from none.

**Fix.** Once the picture's length is known, the sound is looped as samples and encoded as one stream over the whole show. Every segment gets its own packets, the first pass too, since its last packet overlaps the repeat.
Only such films have a new recipe. Publishing again still mends their shows of 0.6.0 and 0.6.1, by trying each release's encoding.

**Not chosen,** on paper. A silent packet before the seam leaves a gap and a fade. A first packet without prediction would do, but ffmpeg has no option for it.

**Test.** `FilmLoopTest` compares every decoded sample with the film's. `EarlierEncodingTest.aRepeatedFilmsShowsOfBothEarlierReleasesAreMended`.
