# The router preferred sites that could not serve

**Found by** an independent model tester of the operator's commands.

**How it showed.** A site that lacked the new ticket key got every viewer near it, and refused them all. An empty site without registrars got them too, and gave only the base layer. Both said that they were not ready.

**Cause.** A site's news looked only at its room. It counted as cut off only if its sessions showed that, and a site that stays empty is the cheapest.

**Fix.** `SiteHealth` hands the node's judgement to the site as a `Fitness`. That shapes the one offer that neighbors, steering and the router read. A site that cannot judge any ticket offers no room at all, so no drain goes towards it. One that has just started is not ready while it hears of a leader and has never reached the registrars itself.

**Test.** `SiteConditionTest` and `ReadinessTest`.
