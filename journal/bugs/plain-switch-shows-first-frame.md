# A switch of cameras in the plain rendition could show the film's first frame

**Found by** an independent model reader, who repeated `CamerasIT` to learn which frame it really shows. One run of four failed.

**How it shows.** The new camera's frame 0 was drawn for a moment, and then the right one. That came in 1 of 38 switches of a loop.

**Cause.** A video element's `readyState` rises before its event `loadedmetadata` is delivered, and the page seeks only on that event. A drawing between the two took the frame at the stream's start.

**Wrong guess.** That the element still held its old frame just after the seek. A log of its events showed the drawing before the seek.

**Fix.** Nothing is drawn until the stream has been sent to its place.

**Test.** `CamerasIT.aBrowserWithoutDecodersPlaysThePlainRenditionWithinItsTicket` now delivers that event 300 ms late, and fails without the fix.
