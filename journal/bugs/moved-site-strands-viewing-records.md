# Moving a site to another machine strands its viewing records, and no command says so

**Found by** an independent model tester of the operator's tools.

**How it showed.** Let a viewer watch at a site. Stop the site, give it other addresses under the same id, run `map apply`, and start it with an empty data folder. `viewings --viewer` finds nothing, `traces delete --viewer` leaves the record on the old machine, and both exit with 0. The manual says to erase the old folder only for a moved trace store. If the site gets a new id too, both commands name the old one and exit with 3.

**Cause.** `AccessChange.SiteDisk` names only the site's id, so a new disk under that id hides the old one.

**Open.**
