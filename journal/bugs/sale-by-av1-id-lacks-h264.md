# A sale by a film's AV1 id admitted to AV1 alone

**Found by** an independent model tester of films and their sale.

**How it showed.** A storefront sold the id that the listing gave first, and H.264 devices could not play.

**Cause.** For an id, the H.264 show was sought among that one entry.

**Fix.** It is sought among the title's versions. The answer's `show` is then the H.264 id.

**Test.** `HeldCopiesTest.aTicketNamesOnlyATwinThatIsHeld`. `ShowCatalogueTest` had asserted the old answer, and now asserts this one.
