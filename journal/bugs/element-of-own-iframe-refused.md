# An element of an iframe was said to be no element

**Found by** an independent model tester who replayed other players' bug reports.

**How it showed.** `mount` refused it with "must be an element".

**Cause.** `instanceof` is false for another window's elements.

**Fix.** The refusal says that the element is of another frame. The player's styles, keys and full screen belong to the importing window, so to play there would be a new feature.

**Test.** `BrowserEmbeddingIT#anElementOfAnotherFrameIsRefusedAsThat`.
