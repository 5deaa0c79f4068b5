# A page that requires Trusted Types could not mount the player

**Found by** an independent model tester who replayed other players' bug reports.

**How it showed.** `mount` threw the browser's own error, and left an empty element.

**Cause.** The markup and the workers' addresses were given as strings.

**Fix.** Both pass through a policy named `lumen`.

**Cost.** A page that lists its `trusted-types` must add that name, or keep its default policy.

**Test.** `BrowserEmbeddingIT#aPageThatRequiresTrustedTypesPlays`.
