# A store with an empty disk says that it holds no chunks

**Found by** a model, by reading.

**How it showed.** `POST /v1/traces/count` and `GET /v1/traces/shows` answered 200 before the store had caught up. A restore decides by such counts whether a name is in use, and such a store was one of the two that it believed.

**Cause.** Only pages and deletes checked the store's state.

**Fix.** Both answer 503 until the store has caught up, or knows that its disk is as it left it.

**Rejected.** Requiring that it has caught up: that takes both peers, so one dead store and one restart would stop deletes by title.

**Test.** `TraceStoresIT.aStoreThatMayHaveLostChunksCountsNone`.
