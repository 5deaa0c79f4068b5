# Moving a site to another machine strands its viewing records, and no command says so

**Found by** an independent model tester of the operator's tools.

**How it showed.** Let a viewer watch at a site. Stop the site, give it other addresses under the same id, run `map apply`, and start it with an empty data folder. `viewings --viewer` finds nothing, `traces delete --viewer` leaves the record on the old machine, and both exit with 0. The manual says to erase the old folder only for a moved trace store. If the site gets a new id too, both commands name the old one and exit with 3.

**Cause.** `AccessChange.SiteDisk` names only the site's id, so a new disk under that id hides the old one.

**Fix.** Before it commits another `address` for a machine that has run, `map apply` notes the old disk as `ID@ADDRESS`, and commands name that like a removed site. A data folder lists the addresses at which it has run, so a site that brings it along clears the note.

**Not chosen.** An id for each disk. Every replaced disk would then make `viewings` fail until the operator had answered for it.

**Limit.** A move by copied files, or to a machine that takes over the address, was not noticed, so [another fix](site-moved-by-files-strands-records.md) has replaced this one.

**Test.** `MapApplyTest.aMovedSitesRecordsAreMissedUnlessItsFolderCameAlong`.
