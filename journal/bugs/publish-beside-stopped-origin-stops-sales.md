# A publish beside a stopped origin ended its title's sales

**Found by** an independent model tester of films and their sale.

**How it showed.** A new version was made on a machine that is no origin, while one origin was down. Every sale of the title then got 503, though its last version was whole.

**Cause.** The command assumed that a silent origin had the copy, and committed it.

**Fix.** A folder's copy is committed only once an origin holds it. One that returns publishes it by itself.

**The exception.** An origin holds back a show that was unpublished and published again while it was down. So the command still commits such a return if the title has nothing else on sale, which stops no sale.

**Cost.** If it has, that returning version needs `publish --keep`.

**Test.** `RepublishIT.aVersionThatNoOriginHoldsStopsNoSaleThoughAnOriginIsDown`.
