# The nginx example's upstream did nothing

**Found by** an independent model tester.

**How it showed.** With the line uncommented, 20 misses still opened 20 connections to the store.

**Cause.** nginx matches a URL in a variable to an upstream only if the URL has no port.

**Fix.** The same line now also maps the port away. To tell operators to drop it would have been a second step to forget. The store then gets a `Host` with no port.

**Test.** `NginxExampleTest`.
