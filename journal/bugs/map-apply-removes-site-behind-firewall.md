# `map apply` removed a running site behind a rejecting firewall

**Found by** an independent model tester of the operator's tools.

**How it showed.** A firewall rejected a site's cluster port. `map apply` removed the site with no `--stopped`, `revoke` exited with 0, and the site went on serving the revoked viewer.

**Cause.** The [fix for paused sites](map-apply-removes-silent-site.md) took one refused connection for a stopped node. `revoke` had [made the same mistake](revoke-succeeds-past-rejecting-firewall.md), and its check was not shared.

**First fix.** Both used `ClosedPorts`: every address of the node had to refuse, and so had a site's viewer port. `revoke` believed only loopback, but `map apply` believed any host, so that a site which was stopped as the manual says needed no `--stopped`. A firewall that rejected the operator on both ports, and let viewers in, still misled it.

**Fix.** No refusal from beyond loopback counts, for any command. Removing a node of another machine now always takes the operator's word, and the manual's procedure has it.

**Test.** `WalledSiteTest`.
