# Another encoding of a film dropped its edits

**Found by** an independent model tester of corrections and notes.

**How it showed.** A film in AV1 was published in H.264 too, or one for old players was published without that option. The edits were gone, and a removed language was back.

**Cause.** Notes hung on an id, and each new id began with the film's own.

**Fix.** All shows of one film and title share their set list, captions and poster: a new one inherits them in its commit, and an edit reaches them all. The publisher copies their files, and origins copy any that it missed from the other encodings. See [the decision](../versions-of-a-title.md).

**Cost.** An edit's files are stored once for each encoding. Edits that release 0.7.0 has already hidden stay under their old id.

**Test.** `RandomVersionsTest`, `CorrectionsIT.anotherEncodingHasTheEditsAndTheirFiles`.
