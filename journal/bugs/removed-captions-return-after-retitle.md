# Removed captions came back after a new title

**Found by** an independent model tester of corrections and notes.

**How it showed.** Captions were removed, the show was retitled, and the film was published again under the new title. The captions were served again.

**Cause.** A correction carried over what existed, and not the removals that hold off the film's own notes.

**Fix.** `CarriedNotes` carries removals too. See [the decision](../versions-of-a-title.md).

**Cost.** None.

**Test.** `RandomVersionsTest`, `CorrectionsIT.theManualsCorrectionsWorkInTheirOrderAndASecondTime`.
