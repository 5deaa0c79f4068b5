# The plain rendition

**Problem.** A device without WebCodecs could not play, and no CDN could serve viewers. HLS solves both, but a CDN must share segments between viewers while a revoked ticket must stop.

| Option | Verdict |
|---|---|
| The ticket in each segment's path | No two viewers share a cached segment, unless the CDN is taught to strip it |
| A shared signed path in the playlist | A player loads the playlist once, so the signature must last the whole viewing, and a revocation does nothing |
| The ticket in each request, and a redirect to a shared signed path | Chosen. It needs no rule in the CDN, and costs an origin one small request for each viewer every 4 s |

It is made only on request, since it bypasses seats and the auction. For 4 s of a 4K film the tiles took 210 core-s, and a second publish that added the three rungs took 90, on a busy machine. The rungs had 3.4, 5.1 and 8.5 Mbps.

hls.js 1.7.5 in Chromium, through nginx with a default cache, played every frame of a cut show and of a range, with sound and no error. The tests use ffmpeg, whose HLS reader is ffplay's.

**Corrections.** The pictures are copied with new timestamps, and the sound is encoded again from the show's. A flash and a beep stayed within 1 ms of each other, but for the fade at a seam. ffmpeg's AAC takes 12 s for ten minutes, so two hours need over two minutes for that alone; a whole one was not timed.

**Wrong guesses.** The default address first picked an origin by the ticket's hash, and so sometimes a stopped one; it is now the first, and a CDN gives failover. `setts` with `TB` gave right times into `framecrc` and nonsense into the HLS muxer, so the frames are numbered by `DURATION`.

In Chromium the picture lagged its sound, by the delay of its B frames. A flash came this long after its beep, at 30 frames a second, as ffmpeg read it:

| The muxer's option | Edit lists obeyed, ms | Ignored, ms |
|---|---|---|
| None | 0 | 45 |
| `negative_cts_offsets` | 66 | 45 |
| `use_editlist=0`, chosen | 0 | 0 |
