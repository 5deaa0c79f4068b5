# Chapters and cover art were dropped with no line

**Found by** an independent model trial of selling concerts. The manual promises a line for each thing that a show loses.

**Cause.** ffprobe was not asked for chapters, and a cover was left out of the unused streams, so that it would not be called a picture track.

**Fix.** Each has its line. A show still has neither.

**Test.** `ConversionsTest.soAreChaptersAndCoverArt`, in MP4 and MKV.
