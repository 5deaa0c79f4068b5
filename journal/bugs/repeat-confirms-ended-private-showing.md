# A repeated request confirms a private showing whose show was unpublished

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A storefront scheduled a private showing, and the title was unpublished. The same request then got 200 and the showing, though no ticket for it could be sold.

**Cause,** by reading. `ShowingOffice.repeats` matches any version that `ShowCatalogue.named` gives, also an unpublished one.

**Fix.** Only a version that is on sale makes a request a repeat.

**Test.** `ShowingOfficeTest#aRepeatDoesNotConfirmAPrivateShowingWhoseShowIsUnpublished`.
