# Switching cameras

## The problem

Each camera was a show with a ticket of its own. A jump reloaded the page at 0:00, or in Java superseded the old player, and was recorded as a new viewing with a stall. The aim was the same frame, no gap in the sound, no picture with tiles of two cameras, and the new picture within 0.7 s at a round trip of 40 ms.

## Options

| Option | For | Against |
|---|---|---|
| **Dial again** (chosen) | A connection keeps one show, so the ticket's judge, the fence of uploads, the cache and the record need no new state | Three round trips of handshakes, and a cold TCP window |
| Change the show on the open connection | Saves about 0.2 s, by arithmetic; not built | Every fact that a site keeps for a connection would have two values during a switch |
| Fetch all cameras' base layers | No wait | Each further camera takes about 1 Mbps from the sharp tiles, all the time |
| Two players, with one clock | The buffer stays as it was | Two seats, two records and two failovers to keep from fighting |

`TileBuffer` keeps the old camera's slots as an *outgoing* buffer. What fetches sees only the new, empty one, as after a seek, and what displays sees only the old. One assignment ends the switch, so no frame can mix them. The page goes one step further, and waits until a second set of decoders has reached the old one's frame.

## Figures

Two 4K films with GOPs of 4 s, warmed; one site; 30 Mbps and a round trip of 40 ms, through a TUN device in a private network; five idle cores for everything. Each run has 16 switches, 3 to 5 s apart.

| Player | Until | Least | Median | Most |
|---|---|---|---|---|
| Java, with TLS | `frame()` has the new camera, not yet decoded | 305 ms | 355 ms | 404 ms |
| Chromium, without TLS, decoding and drawing in software | The new picture is on screen | 317 ms | 397 ms | 562 ms |

Neither stalled or moved, and each left one record. TLS would add a round trip to the page's figures.

## What went wrong on the way

- **The allowance took a switch for a reload.** A connection that starts with an empty buffer within 5 s of the last has its allowance of base layer emptied, which leaves two segments a second. By that arithmetic a second switch would have taken up to 2.5 s. The rule now holds only for the same show, so a switch costs what a seek does, and gains a flooder nothing that seeking did not.
- **Traces would have gone to the wrong camera.** A site files a chunk under its connection's show, and the last chunk of the old camera is cut after its connection has closed. A camera's number in the upload would have needed a fence against deletes for each camera on each connection. So `EarlierCameras` saves such chunks through a short-lived standby. That is one more handshake for each switch.
- **The sound's clock is ahead of the playhead.** The first rule let the new camera take over once its sound for the playhead's segment had started. One handover in three failed the test. The likely cause is that the audio context runs ahead by the output's latency, and may already be in the next segment, which was not decoded yet. The rule now asks about the context's own next 0.2 s.
- **A refused camera was recorded as a refused viewing,** beside the one that went on.

## The plain rendition in the page

The fallback uses the browser's own HLS, and not hls.js, which every viewer would have to load, since the player is one script of 420 kB. Browsers that lack WebCodecs are mostly phones, which have it, and desktop Firefox, which lacks HLS, decodes the tiles.
A film at 2 frames a second showed what 30 would have hidden: in Chromium the picture was two frames behind the sound, since the fragments had the B frames' delay and no edit list. [The rendition now delays both alike](plain-rendition.md). So the element's position runs two frames ahead of picture and sound, and two more where it joins a stream in mid-show, as with a range or at a switch. Only `-bf 0` cured all of that, and it is not worth the bytes.
