# `keys retire-tickets` just after a rebuild retired a key that it should keep (fixed)

**Found by** one failure of `RestoredKeysTest`. The test polls the command from the moment at which `control rebuild` returns, and expects the old key to be kept for sales that a restore may have lost. The command said instead that no key was left to retire, so an earlier poll had retired it.

**The cause, by the code.** The command asked only the origins. An origin follows the rebuilt log a moment after the command returns, and until then it is up to date with the old generation, which records no lost sales. An origin also judged whether it was up to date before it read its index, so it could join two generations in one answer.
The failing run's log does not have the origins' answers, and none of 180 repeats showed an origin in the old generation, so this cause is inferred. The nodes' reloads show that the key files changed 0.3 to 1 s after the rebuild, and an origin that has accounted for the new generation always keeps that key.

**The fix.** The command reads the log's index first, and counts an origin as up to date only in that generation. An origin reads its index first.

**Test.** `AccessClientTest.noKeyIsFreeWhileTheOriginsHaveYetToFollowARebuiltLog` fails without the first change. The order of the two reads has no test. `RestoredKeysTest` is unchanged.
