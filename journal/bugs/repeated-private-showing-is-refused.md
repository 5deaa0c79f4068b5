# A repeated private showing is refused after a publish

**Found by** an independent model tester of the clients.

**How it showed.** Post a private showing with a title, a `name` and `starts`. Publish a new version of the title, and repeat the request, which the manual calls safe. It got status 400, "there is already another showing; cancel it, or choose another name". A storefront that had lost the first answer would take its own showing for somebody else's.

**Cause.** `ShowingOffice.planned` resolves the title anew for each request, and `Showings.admit` compares the ids.

**Fix.** A request with the name, start and lobby of a private showing repeats it if its title or id names that showing's version, old or new. A repeat also needs no room in the schedule. The operator's command is not treated so: its tries share an id, and a new command may mean the new version.

**Test.** `ShowingOfficeTest#aPrivateShowingMayBeAskedForAgainAfterItsTitleHasANewVersion`.
