# A delete that stood while stores were cut off erases what they saved later

**Found by** an independent model tester, by reading and then on real processes.

**How it showed.** A site and two stores were cut off from the log. A show's delete exited with 3 and said that it stood. A new viewer's chunks then heard "saved", and were erased when the cut healed.

**Cause.** The log decided the erasure before any store had stopped saving in that generation.

**Fix.** A delete [has two steps](../named-erasures.md). It proposes the erasure only once two stores of every group have closed the generation, and otherwise erases nothing.

**Cost.** One more entry of the log and two more rounds of requests. The stores' own route for a show's delete now needs two stores of every group, and answers 503 without them. Shows cannot be deleted during an upgrade.

**Test.** `ShowDeleteTest.oneThatTwoStoresCannotHearErasesNothing`, `TraceStoresIT.aShowsDeleteThatReachedOneStoreErasesNothingLater`, `RandomBranchesTest`.
