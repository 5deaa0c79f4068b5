# A cold start behind very narrow origins does not recover (open)

**Found by** a search for [overload that outlasts its cause](../overload-loops.md).

**How it shows.** In virtual time, at a byte scale of 0.1, three full sites of 20 viewers play six shows from origins of 15 Mbps. All three crash, and return with empty disks. About 25 of the 60 viewers are then stalled at any moment, and still are 100 s later. Without the crash they stall only at their start. With origins of 45 Mbps, or at real size, stalls end within 4 s.

**Cause.** Not traced. A segment's index does not shrink with the scale, so these origins have little to spare. Stalls then spread the viewers of a show apart, and their requests for second copies may make several sites fetch each segment.

**Test.** `OverloadStoriesTest.alsoBehindVeryNarrowOrigins`, which is expected to fail.
