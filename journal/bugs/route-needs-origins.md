# `route SHOW --ask SITE` failed while the origins were down

**Found by** an independent model tester who followed the manual.

**How it showed.** It exited with 3, though the site was routing viewers.

**Cause.** Only origins were asked for the title's id.

**Fix.** The site then finds it in its own copy of the catalogue.

**Test.** `TypedInputTest.anOriginsRefusalIsBadInputAndASiteRoutesByTitleWithoutIt`.
