# Do browsers draw what they report?

**Problem.** Every figure of quality is modelled: the index's error for each tile, weighted by its share of the view. Nobody had compared that with the pixels on a screen. The goal was agreement within 0.5 dB, for five real browsers in a full site's crowd.

## Method

The choir, which nothing was tuned on, was scaled to 1,920 x 960 and published with no options, in the encoding of 0.7.0's first B frames. One site of 112 Mbps served 40 simulated viewers over real sockets, and five headless Chromiums in software, so each had 2.5 Mbps. All shared ten idle cores.
Each browser had a window of 286 x 240, and followed a synthetic concert head for 60 s by dragging.

A throw-away script in the page noted the view and the frames in the textures at every draw. About once a second, at random, it also read back the canvas and the decoded luma planes. Those were compared afterwards with the same frame of the master, sampled bilinearly at each pixel's ray.

## Result

Mean PSNR of luma, in dB. There was one run.

| Browser | Frames a second | `quality_db` in the site's record | Modelled, for the frames read back | Decoded planes against the master | The same, both sampled bilinearly | Canvas against the master |
|---|---|---|---|---|---|---|
| 1 | 29.8 | 42.32 | 42.17 | 42.24 | 44.58 | 42.74 |
| 2 | 29.8 | 42.50 | 42.33 | 42.25 | 44.57 | 42.61 |
| 3 | 29.7 | 42.37 | 42.25 | 42.31 | 44.64 | 42.55 |
| 4 | 29.8 | 42.88 | 42.71 | 42.63 | 44.96 | 42.88 |
| 5 | 29.9 | 42.53 | 42.44 | 42.66 | 45.03 | 43.48 |
| Mean | | 42.52 | 42.38 | 42.42 | 44.76 | 42.85 |

**The report is true to the pictures.** The decoded pixels in view agree with it within 0.26 dB in every browser, and the page's own score agreed with the script's log of all draws within 0.04.

**The canvas agrees within 0.5 dB in four browsers, and is 0.95 dB better in the fifth. That agreement is partly luck,** since two larger effects nearly cancel:

- Bilinear sampling averages the errors of four pixels, which gains 2.3 dB. It does the same for an untiled stream.
- The canvas then loses 1.5 to 2.1 dB. It is RGB of eight bits, from which luma was computed back. It also stops sampling half a pixel inside each tile, where the master's sampling goes on. We did not separate the two.

So the model is a fair measure of the coding error, and no measure of a renderer's own.

The 40 simulated viewers reported 43.47 dB. The browsers began at the show's start with other heads, and their tiles wait for real decoders; which of those makes the 0.95 dB was not traced.
