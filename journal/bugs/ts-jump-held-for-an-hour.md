# A jump of a TS's clock was held for an hour

**Found by** the model that fixed other bugs of films, from a tester's lead.

**How it showed.** The clock jumped by 3,600 s, and the sound or the picture came back 1.8 s after the other. The show was to last 3,608 s, nearly all of it one frame, and the sound failed to encode.

**Cause.** A gap counted as a jump only if both streams [came back within 1 s](ts-sound-gap-puts-sound-early.md).

**Fix.** `ClockJumps` takes the part of a gap that both streams share for the jump, and puts ffmpeg's limit above the rest. If one stream both stops and returns over 5 s before the other, closing would mix two recordings. Such a gap is held, and the file is refused if that takes over a minute.

**Test.** `BroadcastFilesTest.aJumpOfAnHourIsClosedThoughOneReturnsLater` and `aJumpThatWouldMixTwoRecordingsIsNotHeldForAnHour`.
