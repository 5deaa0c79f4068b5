# A stopped tab wipes the unsaved trace of the tab that took over

**Found by** an independent model tester of the browser viewer.

**How it showed.** While two trace stores were frozen, a second tab took a link over, watched 15 s and was closed. The first tab came into view, and those 15 s never reached the stores.

**Cause.** Each tab wrote its whole view of the viewing under the ticket's one key in local storage. The stopped tab's playhead went on moving, which counted as a change.

**Fix.** Each chunk has a key of its own, named by viewer, show, sitting and number, and is removed only on a receipt (`unsaved.js`). A tab writes only the fields that it has changed itself (`memory.js`), and a stopped one writes nothing but chunks. Chunks that 0.4.0 left inside an entry move to their own keys at the next visit.

**Wrong turns.** The test first waited for the seek bar to show 103 s and then for 103 s in storage, which never came: the bar rounds to 0.1 s.

**Cost.** A page of 0.4.0 does not find the chunks that a newer page has left.

**Test.** `BrowserPageIT.aStoppedTabStandsStillAndLeavesThePlaceAndTheTraceOfTheNextAlone`, and `BrowserRulesIT.theTraceThatAnEarlierReleaseLeftIsKeptUntilItIsSaved` for the move.
