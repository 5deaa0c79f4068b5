# Escapes in SRT were shown as text

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** Files that were converted from WebVTT or ASS showed `&amp;`, `\h`, `\N` and `<br>`.

**Cause.** SRT has no escapes, so none were read. Converters leave them in all the same.

**Fix.** SRT gets the references of WebVTT, and those three codes.

**Cost.** An SRT file cannot have `\N` or `\h` as words.

**Test.** `CaptionsTest.theEscapesOfAssCountInSrtOnly`.
