# The plain paths had no validators, and failed a preflight

**Found by** independent model testers of formats and of replays.

**How it shows.** No answer had `Date`, `ETag` or `Accept-Ranges`, and `If-Range` was ignored. A player that added a header, such as CMCD's, loaded nothing in a browser, since `OPTIONS` got status 405.

**Cause.** Only a plain GET had been thought of.

**Fix.** Both paths answer `OPTIONS` and send `Date`. Segments have their digest as `ETag`, and heed `If-Range` and `If-None-Match`. The manual says that the playlists name no captions.

**Cost.** None.

**Test.** `PlainSenderTest.anyRangeIsRightAndIsOnlyOfTheBytesThatItsTagNames` and `ConcertIT.thePlainRenditionPlaysWithinItsTicket`.
