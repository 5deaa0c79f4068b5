# A show's delete that failed later erases newer chunks

**Found by** an independent model tester of the trace stores.

**How it showed.** A delete reached one store and failed. It was repeated from another machine while that store was down. When the store returned, chunks saved after the repeat went, for one show in two.

**Cause.** A show's first generation is drawn at random, and only the first machine's log knew the first draw. A lower second draw left later chunks below the failed delete.

**Fix.** A delete is announced first, by a note that erases nothing. No store takes the delete before two have the note, and stores report the highest generation that was used or announced. The command announces in every group, and a store does so for a request over HTTP.

**Other ways and wrong guesses.** Counting from 1 in place of the draw is not enough: two failed attempts at one store get ahead of the other two. Naming positions in place of generations would let a retried upload, which lies in a second stream, undo the delete.

**Cost.** One more round of syncs for each delete of a show.

**What stays.** A delete whose command has failed can still take effect before it is repeated, and takes what was saved meanwhile. The command says that it may be partly done, and its repeat would take the same chunks. To rule it out, two stores would have to stop saving the show whenever the third is away with an announced delete.

**Test.** `TraceStoresIT.aShowsDeleteThatFailedErasesNothingAfterItsRepeat`.
