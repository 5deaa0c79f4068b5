# Small faults of the viewer's page

**Found by** an independent model tester of the pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A preview ended with "The show has ended" | There was one word for every end | The word `part-ended`. A host that has replaced only `ended` gets that | `BrowserEmbeddingIT#aTicketForAPartPlaysAndCountsOnlyThat` |
| A countdown read "2 days, 5:39" for 2 days and 5 minutes | The clock leaves out zero hours | It keeps them after days | `BrowserEmbeddingIT#aCountdownOfDaysNamesItsHoursAndNeedsNoFileButTheScript` |
| `lumen.js` fetched `icon.svg`, which a host need not have | It wanted the server's date | It asks for its own headers, and the dashboard answers `HEAD` | The same |
| A viewer who waited for a place saw no title | Notes were put off until the picture had come | They are also fetched in that wait, which costs a full site one request | `BrowserWaitingIT` |
| A viewer who was refused a place read "You are in the lobby" for 2 s | Every trouble was told only after 2.5 s | That refusal is told at once | `BrowserRulesIT#aViewerWhoIsRefusedAPlaceBeforeAShowingIsToldSoAtOnce` |
| The set list was blank before the first song | No option was chosen | The list then shows its name | `BrowserRulesIT#aListWithNothingChosenSaysWhatItIsFor` |
| `destroy()` reset `positionMs` | It fell back to the position that was wished at the start | The end notes the position and the camera | `BrowserEmbeddingIT#aPlayerKeepsItsPositionWhenItIsDestroyed` |
