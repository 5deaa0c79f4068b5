# The replay of a showing loses its place

**Found by** an independent model tester of showings.

**How it showed.** After the end, a page that was reloaded at 20 s went to the end, and so did a Java player with `startAt`. A link that was opened then showed a blocky still, with no word.

**Cause.** A new player was placed where the showing was, even if that was over.

**Fix.** After the end, a player starts where it was asked to. The page says that the showing is over and can be replayed.

**Cost.** A Java player that opens after the end now plays, where it used to end at once.

**Test.** `afterTheEndTheShowIsTheViewersToReplay`, in `ShowingClockTest`. `BrowserMessagesIT` reads the words.
