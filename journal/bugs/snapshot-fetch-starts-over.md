# The fetch of a snapshot starts over when its source compacts

**Found by** a model, while it made nodes [hold the largest control state](../log-size.md#left). It is open.

**How it shows.** A follower with a round trip of 0.6 s is fetching a snapshot of four pieces when the other nodes write new ones. It asks three times for the third piece, and then begins again with the first. It catches up only once a whole fetch fits between two compactions.

**Cause.** `LogFeed` serves pieces of the newest snapshot alone. A source keeps no older one for a fetch that is under way.

**Test.** `LogSnapshotsTest.aFetchGoesOnWhenItsSourceCompacts`, which is marked as a known bug.
