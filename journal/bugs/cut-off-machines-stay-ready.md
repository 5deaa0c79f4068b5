# A site's machines excused each other for having no registrars

**Found by** an independent model tester of sites of several machines.

**How it showed.** Both machines of a site were ready 15 s after they had lost the registrars, beside a neighbor that was well. A site of one machine was not.

**Cause.** A site only warns if a neighbor is cut off too, and a machine's siblings counted as neighbors.

**Fix.** Siblings are no excuse. Nor is one neighbor that is cut off, while another takes newcomers.

**Test.** `NeighborWatchTest.aSiblingThatIsCutOffTooIsNoExcuse`.
