# Oversized base layers from a static server can fill an edge's heap

**Found by** a model, while it [bounded a static server's answers](static-server-fills-heap.md). It is open.

**How it shows.** A server in `show_urls` has the right catalog and indexes, but answers each request for a base layer with 10 MB, and holds back the end. With 16 such requests under way, the cache held 171 MB more than before. The test measures that, and does not run an edge out of memory.

**Cause.** A base layer's size is in its index, which is fetched beside it. So `StoreClient` keeps up to the largest size that any base layer may have, and nothing bounds the sum.

**Test.** `StoreSourceTest.oversizedBaseLayersThatAreUnderWayHoldLittleHeap`, which is marked as a known bug.
