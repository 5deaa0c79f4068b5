# An AV1 show that was copied in before its twin was sold alone

**Found by** a model that listed the gaps of its own fixes.

**How it showed.** A title was on sale in H.264. A new version was copied to the origin, and its AV1 folder came first. Until the other arrived, tickets were sold that devices without AV1 can never play.

**Cause.** Only `publish` asked whether a show would take H.264 off sale. Origins offered every whole copy, and `publish --keep` did not ask either.

**Fix.** An origin keeps such a copy from the catalogue until its twin is on sale, and `shows` names it. `--av1-only` leaves a file in the show, so that the operator's word travels with the folder. `--keep` asks too, and takes that option.

**Not chosen.** Waiting where the catalogue has no H.264 version of the title yet. No device loses anything then, and a catalogue that is rebuilt from storage would drop the AV1 shows that 0.6.0 sold alone. [A mark on pairs](av1-of-new-title-sold-alone.md) later told the two apart.

**Test.** `TwinsIT.aTwinThatIsCopiedInFirstWaitsForH264`, and the two tests after it.
