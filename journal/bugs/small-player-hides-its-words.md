# A small embedded player hid its own words

**Found by** an independent model tester of the pages.

**How it showed.** At 358 x 201, "Turn the sound on", the end's notice and "Watch here" left the frame, and the list of cameras had no text. A long title pushed out the lobby's countdown.

**Cause.** The narrow layout assumed a phone's height, and stacked three rows of controls. Lists shrank in proportion to their longest option. A heading could have any length.

**Fix.** Below a height of 300 px the buttons and the bar share one row, words are smaller, and captions drop to the edge when the controls fade. Lists share their row evenly, and a heading has at most four lines, or two.

**Cost.** Buttons are 36 px there, not 44.

**Test.** `BrowserEmbeddingIT#aSmallPlayerHasRoomForWhatItSays`.

**A fault of the first fix.** Once the controls had faded, the words moved down into their row, and "Turn the sound on" lay under controls that still take clicks. `BrowserVideoIT`, whose window is 240 px high, failed by that in one of two whole runs. The words now stay where they are while that button shows, and the same test checks it.
