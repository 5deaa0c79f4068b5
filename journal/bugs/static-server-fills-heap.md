# Oversized answers of a static server ended a site

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A server in `show_urls` answered every request with 30 MB. An edge with its default heap and 20 viewers ran out of memory after 82 requests, though an origin was well.

**Cause.** `StoreClient` kept up to 32 MB of each answer, whatever had been asked for.

**Fix.** It keeps only the range that was asked for. An answer for a whole file fails once it is larger than that file can be: 16 KB for an index, 2.8 MB for a catalog, and 10 MB for a base layer.

**Limit.** Each base layer under way can still hold 10 MB, since its size is in the index that is fetched beside it.

**Test.** `StoreSourceTest#anAnswerThatIsLargerThanItsFileCanBeIsRefused` and `#ofAHugeAnswerOnlyTheRangeIsKept`.
