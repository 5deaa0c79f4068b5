# `keys issue` overwrote the authority's key

**Found by** an independent model tester of the operator's procedures.

**How it showed.** With only `operator/` and `origin/` put back from a safe, `status` advised `keys issue`, which replaced every secret.

**Cause.** A folder without `public/ca.pem` was taken for a new one. A credential whose digest was missing was replaced too.

**Fix.** Each file is made only if it is missing, and the public ones are derived from the secrets that are there. A folder with the products of a missing secret is refused.

**Test.** `KeysTest.issuingBuildsOnSecretsThatWerePutBack`.
