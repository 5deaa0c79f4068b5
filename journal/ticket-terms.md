# A ticket's terms

**Problem.** A trial as a seller found that a ticket could only be for one whole show, anywhere, until 36 hours after its expiry. A label wants territories and a window, and a shop wants previews, single songs, cameras and its own order number.

**Decision.** They are claims of the ticket. A pass already holds its whole ticket, so nothing is copied into it, and every site judges the same signed text.

| Question | Chosen | Not chosen |
|---|---|---|
| Who tells a player its range | The ticket's claims, before the first dial | A message from the site, which costs a round trip at every start, since the hello already has a position |
| A player that knows no ranges | Refused, with a message | Served. It would stall for ever at second 0, and search other sites |
| Old sites | The sale waits for the log's gate, and a limit sets a critical JWS header | The gate alone. A site of 0.6.1 that runs on while cut off admits tickets that it has not heard of |
| Countries | A column in the table of address ranges. An unlisted address is refused | A MaxMind file: one more library and setting, when an allow list needs only the ranges of the countries sold in |
| Cameras of unequal length | Up to 2 s apart, and the range ends with the shortest | Equal lengths only. Films that stop together can round to different seconds |

Eight cameras with twins take 1,600 characters, so a ticket's limit rose from 2,048 to 4,096, and a request line's to 8,192.

**Wrong guess.** Lowering the show's end in `MediaSession` seemed enough for a range. But a lead-in is sent whole up to the playhead, so a seek just past the end would have brought segments beyond it. The lead-in now stops at the last segment.

**Cost.** With 1,000 shows, a sale of one ticket took 16 to 25 ms without terms and 16 to 26 ms with two cameras and a song, each with its TLS handshake (curl, seven tries, five idle cores for all nine nodes).
