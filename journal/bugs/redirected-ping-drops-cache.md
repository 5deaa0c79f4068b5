# A cache that redirected its ping was taken for down

**Found by** an independent model tester of caches in front of the origins.

**How it showed.** A server sent unknown paths to a page that the site could not reach. The site warned of it, and fetched from the origin.

**Cause.** The ping followed the redirect.

**Fix.** A redirect counts as the ping's answer.

**Test.** `StoreSourceTest.aRedirectIsAnAnswerToAPing`.
