# One player

## The problem

The browser viewer had a port of the Java player: failover, prediction, the codec, the buffer and the playhead, about 3,900 lines of JavaScript. Of the last 66 commits to the page before 0.6.1, 41 also changed the Java player. Another 1,300 lines of tests compared the two, and left out bids, sharp tiles, seeks and refuges. The two had drifted apart there.

The Java player is a state machine that is handed its time and its messages, so it can be compiled. The conditions were set beforehand: the first picture may come at most 0.3 s later on 5 Mbps, hashing 80 Mbps may cost no frame, and the build needs only a JDK and Maven.

## What was built

TeaVM compiles `client/web-core` and all that it reaches. The page keeps sockets, drawing, decoding, sound, storage, its messages, and the countdown to a ticket's opening, which must go by the wall clock.

The compiled player first replaced the port under the 130 recorded conversations (commit 4348ca77). It made the same dials, asks and closes at the same times in all of them, at the first try. The page's other 68 tests passed with two changed strings. The port was last in commit 625a48ff.

Where the two had differed:

| Rule | The page had | Now |
|---|---|---|
| A picture that nobody sees | Paused, and bid for nothing | Moved into the player, as `seen` |
| The still of a kept place, at a showing | Did not count as shown | Moved into the player. A paused Java player would have waited for the showing to reach that place |
| A replay after the end | Made this the viewer's newest player | Moved into the player |
| Unsaved trace | Up to 2.5 hours, against one | 2.5 hours in both |
| A trace chunk | 2 s, against 5 s | 5 s. A tab that crashes loses up to 3 s more of its trace; one that is hidden or closed loses nothing |
| A thread that runs late | Went on bidding for sharp tiles | Stops, as the Java player does. The page now hashes on that thread too |
| Tiles with under 0.02% of the view | Left out of bids | Kept, in `FrugalPredictor` |
| A message of an unknown type | Ignored | Kept, by `SiteCodec.decodeOrPad` |

## How it was measured

One site with a synthetic show at full size served both pages, each from its own release's dashboard. Each visit had a fresh headless Chromium 156 with software graphics. Old and new took turns, three times each, on four cores of an EPYC machine whose other cores were busy.

- **First picture:** from the navigation to the first draw call, with the browser's own throttle at 5 Mbps and 40 ms.
- **Hashing:** bids were rewritten to ask for every tile, which brought 81 Mbps. Frames were counted for 15 s, in which there are 900.

## The script's size

| Step | Gzipped, kB |
|---|---|
| The old page | 38 |
| TeaVM 0.13.1 | 182 |
| No regular expressions in `Digest`, `Excerpt` and `VideoFormat` | 175 |
| TeaVM 0.16.0, whose `Enum.compareTo` no longer brings `Formatter` and its locales | 134 |
| Obfuscated names | 128 |
| No checks of indexes, no hashing library, and no `Character.isWhitespace` with its table | 114 |

The figure of 182 is the core's alone, and the others are the whole script's. We guessed that the regular expressions were most of the excess. The formatter, which no code of ours called, was more.

## The first picture

| Step | Old, ms | New, ms | Later by, ms |
|---|---|---|---|
| The first whole build | 1,358, 1,138, 1,139 | 1,634, 1,550, 1,626 | 276, 412, 487 |
| No checks of indexes; 114 kB; the view's tables are made after the first dial | 1,316, 1,240, 1,254 | 1,534, 1,586, 1,501 | 218, 346, 247 |
| The stadium is painted at the welcome, and not before the dial | 1,403, 1,360, 1,558 | 1,243, 1,927, 1,408 | -160, 567, -150 |
| The same again, on a quieter machine | 1,481, 1,356, 1,214 | 1,286, 1,408, 1,361 | -195, 52, 147 |

In the final form the picture came 44 ms later on average, over six pairs. One pair missed the limit, while the rest of the machine was heavily overloaded; we did not trace it.

The download alone costs 0.13 s. We expected nothing else, but a profile showed 390 ms in the tables of tile shares, of which TeaVM's checks of indexes were over half. Without them the tables take about 130 ms. The codecs read through `ByteBuffer`, which checks for itself.

The last step is no gain of the compiled player: the old page could have had it too. Without it, one run in three missed the limit. It lets the handshake and the first segment travel while the page paints, and a real film is spared the painting altogether.

## Hashing

The old page used WebCrypto, which is native and runs on other threads, but answers later. The player cannot wait.

| SHA-256 | Frames of 900 | Longest gap, ms | Script, ms a second |
|---|---|---|---|
| WebCrypto, in the old page | 900 to 901 | 21 to 29 | 44 to 49 |
| js-sha256 0.11.1 | 900 to 901 | 27 to 31 | 270 to 278 |
| 60 lines of Java, compiled with the rest | 900 to 901 | 21 to 25 | 158 to 182 |

No frame is lost, but 80 Mbps now takes a ninth of the page's thread. A phone that is four times slower would spend nearly half of it there; no phone was tried. We looked for two faster libraries, @noble/hashes and hash-wasm, and did not find them on Maven Central.

## The build

TeaVM's Maven plugin has no way to skip a build. Ant's `uptodate` runs a small program in its place, only when the player or the two core modules have changed. A build of the page took 10.6 s with that step, and 2.6 s without it.

## What is still written twice

The decoders' schedule and the rewriting of H.264 headers (`schedule.js`, `turns.js`, `nal.js` and `plan.js`, 340 lines) run in the decoders' worker, and the turning of ambisonic sound in Web Audio nodes. The worker would need a second compiled script before a film's first picture. That [was done later](b-frames-in-turns.md).

## Eased tests

Four tests had been eased for 0.6.1, after they failed on slow cores. `BrowserVideoIT` and `StereoShowIT` have two cores again. `BrowserViewerIT`'s tests of a frozen site and of a balancer have cold neighbors and a full picture again. `StereoShowIT` and `BrowserViewerIT` then passed in each of three and two runs. `BrowserVideoIT` failed in two of three, both times beside other heavy work, and neither in what it judges: its film's encoding passed 180 s, and its decoding of every clip for comparison passed 40 s. It now encodes before the nodes start, and decodes each clip once, with the page's own decoders stopped. The frozen site's test still waits until that site does not call itself short of CPU, since such a site is by design not left on a standby's word.
