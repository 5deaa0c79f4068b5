# A bulk sale of long tickets ends an origin

**Found by** an independent model tester of limits.

**How it showed.** 40 orders of 5,000 tickets, each of 2.4 kB for its cameras and countries, filled the origin's heap.

**Cause.** An origin counted the tickets under way, and took each for 1 kB. All orders were signed side by side, so all were held until the last was done.

**Fix.** `AnswerTurns` lets an order be signed only once its bytes fit, by the length of its first ticket, and until its answer is sent. The others wait unsigned, so the limit of 200,000 stays. Small orders have their own line. Signing stops when the storefront has hung up.

The same mistake was in two more places. The bodies of requests counted only while they arrived, and now count until they are answered. The files of notes that an origin sends to sites were not counted at all.

**Cost.** An order of over 200 tickets waits behind earlier ones, and is signed once more than it has tickets. A storefront that reads its answers slowly holds up its own large orders.

**Tests.** `AnswerTurnsTest`, `PortBoundsTest.largeRequestsAreRefusedWhileOthersAreWorkedOn` and `aTurnIsHeldUntilItsAnswerIsWrittenAndNotByAFailure`.
