# Changing a title back dropped the edits made under the other (fixed)

**Found by** an independent model tester of the changes to the shop, within half an hour of [that change](../versions-of-a-title.md). A show was retitled, its captions were removed, and it got its first title back. That exited with 0, and sold the captions again.

**Cause.** The result is the first show, which was still on sale with notes of its own. Those are kept, as a repeated retitling needs.

**Fix.** Either side may hold the edit, so the log refuses a retitling that leads to a show on sale which it did not make, if their notes disagree. The message says how to take either side's.

**Cost.** A retitling of 0.7.0 has no recipe, so it cannot be repeated once its notes have been edited.

**Test.** `VersionTest.aTitleIsNotChangedBackOverEditsButARetitlingCanBeRepeated`.
