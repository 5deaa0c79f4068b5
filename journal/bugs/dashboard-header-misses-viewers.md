# The dashboard's header missed viewers of edges that were short of CPU

**Found by** an independent model tester of the dashboard.

**How it showed.** The header had 0 to 37 viewers while the rows had 44, and a takeover of 14 showed as "+1".

**Cause.** The total and the takeovers go by each viewing's number, which an edge learned only from a report. An edge that is short of CPU asks for few reports. A viewer without one counted only after 5 s on one connection, and never as taken in.

**Fix.** The number is made of the viewer and the viewing's mark, which every hello's counter has. See [the decision](../pages.md).

**Cost.** Edges of 0.7.0 number viewings otherwise. During an upgrade, a viewer that moves between releases counts twice for 3 s, and not as taken in.

**Test.** `HeldReportsTest#aViewingHasThatNumberFromItsFirstBidIfItsHelloHasItsMark`. The run on starved edges was not repeated.
