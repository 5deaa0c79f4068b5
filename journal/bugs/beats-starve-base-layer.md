# An edge that was short of CPU wrote beats while base layer waited for seconds

**Found by** tracing a smaller copy of [the region's collapse](newcomers-wait-behind-sharp-tiles.md).

**How it showed.** The age of an edge's oldest write grew by a second in every second, to 3.6 s when the run ended. The site was full all that time, and took no caller.

**Cause.** Beats and answers always passed other viewers' media, and a writer that is short of CPU always has a beat to write. The simulator's writers keep to one queue, so it never showed this.

**Fix.** Nothing passes a write that was due 100 ms sooner. By itself that did not lower the number of missed deadlines.

**Cost.** Answers wait with the rest while the writers are further behind than that.

**Test.** `WriteQueueTest.beatsDoNotPassMediaThatIsLongOverdue`.
