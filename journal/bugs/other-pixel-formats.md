# Real video does not play where the decoder gives neither I420 nor NV12

**Found by** a model that [compared the code with WebCodecs' specification](../conformance.md).

**How it showed.** The page said that the browser cannot decode the video.

**Cause.** A decoder may give frames of any format, and the worker refused all but two.

**Fix.** Any other frame is drawn on a canvas, which takes every format, and its pixels are turned into the planes that the textures hold.

**Rejected.** `copyTo` can convert to RGB, but not a frame whose format is null, and not in every browser.

**Cost.** Only for such decoders: two more passes over each frame.

**Test.** `BrowserRulesIT.aDecoderThatGivesNeitherI420NorNv12HasItsFramesShown` and `framesInRgbBecomePlanes`.
