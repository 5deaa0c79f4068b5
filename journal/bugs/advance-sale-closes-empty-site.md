# A sale for next month closed an empty site

**Found by** an independent model tester of the operator's commands.

**How it showed.** After a sale of 150 tickets that opened in 30 days, buyers in Oslo, which was empty and admitted 100, were sent to Sydney.

**Cause.** The router counted each ticket as a viewer on its way, whenever it opened.

**Fix.** Tickets that open later are counted apart. They raise a site's price only for each other, and close none. Not to count them at all would give a whole premiere one home.

**Test.** `RouterTest.anAdvanceSaleClosesNoSite`.
