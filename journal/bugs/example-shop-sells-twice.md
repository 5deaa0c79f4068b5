# The example shop sold two tickets for a double click

**Found by** an independent model tester of the pages.

**How it showed.** A double click on *Buy* gave two tickets and two players. Offline the button did nothing, and the shop's address with a query gave 404.

**Cause.** The button stayed enabled during the order, nothing caught a failed request, and the query was taken as part of the path.

**Fix.** The button is disabled until the order is answered, a failure is shown, and the query is left out.

**Test.** `BrowserEmbeddingIT#theShopSellsOneTicketForADoubleClickAndSaysWhenItCannotBeReached`.
