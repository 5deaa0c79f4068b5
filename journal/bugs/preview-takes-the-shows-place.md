# A preview replaced the viewer's place in the whole show

**Found by** an independent model tester of the pages.

**How it showed.** A viewer watched to 1:42, played a preview, and opened the whole show again at the preview's place.

**Cause.** `memory.js` took the newest place of any ticket of that viewer and show.

**Fix.** A place belongs to the viewer, the show and the range.

**Cost.** A whole show that is bought after its preview begins at its start.

**Test.** `BrowserRulesIT#aPlaceBelongsToThePartOfTheShowThatWasPlayed`.
