# A very narrow link sent nothing of a longer show

**Found by** a model that was writing a test of full sites.

**How it showed.** At `link_mbps: 2.2` and `byte_scale: 0.1`, a viewer of a show of 200 s was welcomed and then waited for good. A show of 60 s played. It takes a link of under about 0.35 Mbps, so only scaled clusters met it.

**Cause.** A segment's head is sent whole, within one tick's bytes. The least link that a site accepts allowed for the shortest head, but its proof grows with the show's length.

**Fix.** A head that no tick could hold is sent all the same, and the next ticks pay for the rest, as they do for framing. Raising the least link would have refused cluster files that work.

**Test.** `SiteTest.theNarrowestLinkCarriesAHeadThatIsLargerThanItsTick`.
