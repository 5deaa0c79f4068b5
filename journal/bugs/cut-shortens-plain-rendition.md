# A cut's rendition lacked up to 3 s at its end

**Found by** an independent model tester of corrections.

**How it shows.** After `--keep-seconds 0-11` the rendition lasted 8 s, and the command said nothing.

**Cause.** Only whole segments of the source were copied.

**Fix.** The segment in which the show ends is decoded, and its kept frames are encoded again. If this machine's x264 sets a decoder up differently from the stored rendition, the cut is refused. Repeating a cut of 0.7.0 completes its rendition.

**Cost.** Up to 3 s are encoded twice.

**Test.** `PlainRenditionTest.everyFrameIsThereInOrderAndInStepAlsoAfterACut`.
