# Repairing an AV1 show took its H.264 twin off sale

**Found by** independent model testers of films and of the manual.

**How it showed.** An AV1 show's file `film` was damaged, or the repair stated the film's own length with `--seconds`. The id stayed the same, but the title then sold AV1 alone.

**Cause.** The catalogue takes the film of each new copy, even a lost or changed one, and a repair did not write that file.

**Fix.** A show that has a twin keeps its film. The publisher writes that one into the copy, and origins propose it whatever the copy says. With no node to ask, the publisher goes by the stored shows. This also covers a retagged file that gives the same id.

**Not chosen.** Keeping the film when the entry is applied would change what stored entries do. Digesting the resulting length would leave stored shows without twins.

**Test.** `TwinsIT.noPublishTakesH264FromATitleUnasked` and `HeldCopiesTest.aNewCopyThatHasLostItsFilmKeepsItsTwin`.
