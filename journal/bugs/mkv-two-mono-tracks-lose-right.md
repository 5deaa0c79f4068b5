# The manual promised stereo from two tracks of an MKV

**Found by** an independent model tester of the clients and connectors.

**How it showed.** An MKV with a track for each channel gave only the first.

**Cause.** The manual named no containers. Two tracks of an MKV are usually a choice, and players play one of them.

**Fix.** The manual names the containers. The code is unchanged, since joining would put a commentary [in one ear](stereo-as-two-tracks.md).

**Test.** None, since no behavior changed.
