# An early page gives the lobby's time for the show's

**Found by** an independent model tester of the viewer's page.

**How it showed.** A showing's link said that the show would open ten minutes before it began.

**Cause.** The page read only the ticket's opening.

**Fix.** It counts down to the start, and names the lobby's time too.

**Cost.** None is known.

**Test.** `BrowserMessagesIT.aLinkNamesItsShowingsStartBeforeTheLobbyAndOffersAReplayAfterTheEnd`.
