# A revocation is dropped before a ticket whose sale was lost has ended

**Found by** a model, by reading, while it designed [epochs](restore-voids-revoke.md).

**Cause.** A revocation is dropped once the tickets on record have ended. A restored disk image may have lost the record of one that opens in a year, and that ticket would then work again.

**Fix.** An image looks like a reboot, but either way the members start with no leader among them. A member that starts so records the longest possible ticket, as an ordinary change.

**Rejected.** Refusing all lost tickets once any revocation was dropped would end good ones.

**Cost.** After all first registrars were down at once, revocations count against the limit of 1,500,000 for 375 days.

**Tests.** `LostSalesTest` and `LogRestoreStoriesTest.onlyAMemberThatFindsTheLogDownHasStartedCold`.
