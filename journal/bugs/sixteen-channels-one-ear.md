# Sixteen broadcast channels were heard in one ear

**Found by** an independent model tester of the clients and connectors.

**How it showed.** An MXF with stereo on the first two of 16 channels gave their sum on the left and their difference on the right.

**Cause.** Any 16 untagged channels were taken for ambisonics of the third order.

**Fix.** In MXF they are a broadcast's, and the first two are used. In any other container both readings are usual, so the file is refused.

**Cost.** Third-order ambisonics with no tag was published before, and must now be tagged.

**Test.** `OrdinaryFilesTest`, the film `sixteen-channels.mxf`, and `BroadcastFilesTest.sixteenChannelsWithNoTagAreNotGuessedAt`.
