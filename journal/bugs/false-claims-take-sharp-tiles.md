# Ticket holders who claim a need falsely cost the others sharp tiles (open)

**Found by** the project's own tests of [viewers' claims](../viewers-claims.md).

**How it shows.** Beside a neighbor that is empty, or has just lost its audience, false claims get as many base layers as that neighbor holds viewers. Viewers that reconnect without end also cost the others about 30% of their sharp bytes.

**Why it is open.** Refusing the first kind would stall [honest viewers who look the same](cut-before-anybody-came.md). No new fix has been tried for the second.

**Test.** `ClaimsTest.falseClaimsBesideAnEmptyNeighborLeaveMostSharpTiles`, which is expected to fail.
