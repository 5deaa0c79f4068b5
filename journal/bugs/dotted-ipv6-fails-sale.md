# An IPv6 address that ended in dots failed a whole order

**Found by** an independent model tester.

**How it showed.** `64:ff9b::192.0.2.33` was refused, and the answer did not say which address was meant.

**Cause.** Netty's parser takes dots only after `::` and `::ffff:`.

**Fix.** The JDK parses the IPv6 addresses that Netty refuses, and the error quotes the address.

**Not chosen.** The JDK for IPv4 too, since it accepts `192.0.2`.

**Test.** `AddressRangesTest.anIpv6AddressMayEndInDotsButAnIpv4AddressIsWhole`.
