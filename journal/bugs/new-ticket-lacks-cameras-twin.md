# A new ticket threw a viewer in AV1 back to the first camera (fixed)

**Found by** an independent model tester of clients and connectors. `replaceTicket` took a ticket from an origin that did not have the second camera's AV1 twin yet. The site then refused that camera.

**Cause.** The player checked only the first camera's twin.

**Fix.** It checks the twin of every camera that it would take in AV1, refuses the ticket, and plays on.

**Cost.** None.

**Test.** `HeadsetCallsTest.norOneThatLacksTheTwinOfAFurtherCamera`.
