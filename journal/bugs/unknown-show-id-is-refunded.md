# A mistyped id was refunded, and had no plays

**Found by** an independent model tester of the storefront.

**How it showed.** A refund, `plays` and `heat` answered 200 for an id that no show had, and `/v1/viewings` for any unknown show.

**Cause.** The catalogue made up an entry for any 64 hex digits, which only `unpublish` and `traces delete` need.

**Fix.** `ShowCatalogue.version` invents nothing, and all four answer 404. `revoke --show` exits with 2. See [the decision](../versions-of-a-title.md).

**Cost.** None.

**Test.** `VersionTest.anIdThatNobodyPublishedIsNoVersion`, `StorefrontIT.eachCredentialDoesOnlyItsOwnAndBadInputIsNamed`.
