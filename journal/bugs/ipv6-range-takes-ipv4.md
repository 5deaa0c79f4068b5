# `::/0` also took IPv4 viewers

**Found by** an independent model tester.

**How it showed.** Every IPv4 viewer that the table did not list went to the site for IPv6.

**Cause.** An IPv4 address is held in its IPv6 form, and was tried against all prefixes.

**Fix.** It matches only prefixes of 96 bits or more.

**Test.** `AddressRangesTest.anIpv6RangeHoldsNoIpv4Viewer`.
