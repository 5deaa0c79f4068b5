# The nginx example refused sites on IPv6

**Found by** an independent model tester.

**How it showed.** Sites that named the cache by an IPv6 address fetched everything from the origins.

**Cause.** `listen 7200` means IPv4, and no comment said so.

**Fix.** The IPv6 line is the fourth that says "Set". It is not on by default, since nginx would not start on a kernel without IPv6, and a cache that the operator binds to a private address would stay open on all others.

**Test.** `NginxExampleTest` checks only that the line is offered, since a test's machine may have no IPv6.
