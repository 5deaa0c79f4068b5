# `warm TITLE --cancel` left the order of an earlier version

**Found by** an independent model tester of films and warming.

**How it showed.** A title was ordered with `--at` and `--replace`, got a new version, and was cancelled with status 0. At its time the site fetched the old version, and tonight's show fell to 27%.

**Cause.** A cancel went by the versions that an order would cover now.

**Fix.** It covers every version that the catalogue has under the title. That includes unpublished ones, whose orders would return with them, and it needs no origin.

**Test.** `WarmIT.aCancelByTitleEndsTheOrderOfAnEarlierVersion`.
