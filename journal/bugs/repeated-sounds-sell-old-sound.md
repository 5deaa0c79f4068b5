# Repeating two new sounds sells the first for a while, and gives no twin (open)

**Found by** an independent model tester of the changes to the shop, within half an hour of [that change](../versions-of-a-title.md).

**How it shows.** A show's sound is replaced twice, and the film then gets a twin. Both commands are repeated by title, to give the correction that twin. After the first, the title sells the rejected mix. After the second it has its right sound again, and still no twin. Both exit with 0.

**Cause.** The same command also means "put that sound back", and is taken so.

| Option | Why it has not been taken |
|---|---|
| Always a repeat | Putting a sound back would exit with 0 and do nothing |
| A repeat only if its source has a twin that its result lacks | The same command would change its meaning with a publish by somebody else |
| Refuse, and name both ids | Likely right. It ends a command that works in 0.7.0, and the model of `RandomVersionsTest` must change with it. Not tried yet |

**Test.** `CorrectionSourceTest.theFirstOfTwoNewSoundsIsRepeatedToGiveItTheFilmsTwin`, which is expected to fail.
