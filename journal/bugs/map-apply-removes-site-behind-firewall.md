# `map apply` removed a running site behind a rejecting firewall

**Found by** an independent model tester of the operator's tools.

**How it showed.** A firewall rejected a site's cluster port. `map apply` removed the site with no `--stopped`, `revoke` exited with 0, and the site went on serving the revoked viewer.

**Cause.** The [fix for paused sites](map-apply-removes-silent-site.md) took one refused connection for a stopped node. `revoke` had [made the same mistake](revoke-succeeds-past-rejecting-firewall.md), and its check was not shared.

**Fix.** Both use `ClosedPorts`: every address of the node must refuse, and so must a site's viewer port.

**Not chosen.** `revoke` believes only loopback. Here that would demand `--stopped` for every site that was stopped as the manual says, and a word that is always needed is given without thought. So a firewall that rejects the operator on the viewer port too, and lets viewers in, still misleads the command.

**Test.** `WalledSiteTest`.
