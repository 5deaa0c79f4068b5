# One failed request for a script makes the whole sitting silent

**Found by** an independent model tester of the clients.

**How it showed.** A proxy answered the request for the sound decoder's script with 502. The picture played, with no sound and no message, even after a seek.

**Cause.** Nothing listened for that worker's errors, and it was made only once.

**Fix.** A worker that fails counts as a decoder that fails: the rest of that segment is silent, and a new one tries the next. The picture's worker, whose failure ended the show, gets three tries.

**Cost.** One request a second while the script cannot be had.

**Test.** `BrowserVideoIT.soundAndPictureComeThoughAScriptFailsToLoadOnce`.
