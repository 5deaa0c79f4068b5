# A name with two addresses sticks to the frozen one

**Found by** an independent model tester of the player library.

**How it showed.** The first address's site was paused, and the player never played at the second.

**Cause.** A paused site's kernel takes connections, so the first address won every race.

**Fix.** Each dial of a name begins at its next address. A browser chooses addresses itself.

**Cost.** None is known.

**Test.** `OkHttpTransportTest.aNameIsNotDialedTwiceAtAnAddressThatTakesConnectionsAndSaysNothing`.
