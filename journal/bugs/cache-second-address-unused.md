# A site did not try a cache's second address

**Found by.** An independent model tester of the nodes.

**How it showed.** The first address of a name in `show_urls` was down, and so were the origins. Nothing played.

**Cause.** The JDK's HTTP client looks a name up by itself, and takes the first address.

**Fix.** Stores are asked through Apache HttpClient, at the address that `Names` gives, as for nodes.

**Cost.** Each request to a store takes a virtual thread. Its effect on speed was not measured.

**Test.** `StoreSourceTest.aNamesSecondAddressIsUsedAndKeptWhileLookUpsFail`.
