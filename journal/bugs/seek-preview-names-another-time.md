# The seek bar's preview named another time than a click went to

**Found by** an independent model tester of the pages.

**How it showed.** In a show of two hours, a click near either end of the bar landed up to 2:14 from the time in the preview, in another song.

**Cause.** The browser maps a press onto the way that the thumb's center can travel, which is shorter than the bar by the thumb's width. The preview and the songs' marks used the whole bar.

**Fix.** The thumb has a width of our own, and the preview, the marks and the painted track all use its way.

**Cost.** The thumb is a plain white disc in every browser.

**Test.** `BrowserEmbeddingIT#aPressOnTheSeekBarGoesToTheTimeThatItsPreviewNames`.
