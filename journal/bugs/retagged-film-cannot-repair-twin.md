# A retagged film cannot repair its AV1 show

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** Publish a film in H.264 and AV1. Give its file a title tag, and delete a pack of the AV1 show. Publish the file in H.264, which gives the same id, and then in AV1. That exits with 2 and says "Run the command without --codec first", which was just done. With the unchanged file, the show is repaired.

**Cause.** `ShowCatalogue.filmToKeep` leaves the H.264 show its old film, since it has a twin. Before the encode, `Publication.requireH264Stays` compares that with the new file's digest, so the two never match.

**Fix.** A show that keeps its old film notes the new digest in a file `made-from`. An AV1 publish of that digest goes by the old one, before the encode and after it. The file `film` keeps its form, since origins of 0.6.0 would take a longer one for damaged.

**Not chosen.** Refusing only after the encode, when the id is known: a wrong command would cost hours. Moving both twins to the new digest: that is two commits, between which they are unpaired.

**Cost.** The retagged file must be published in H.264 first, as the refusal says. Version 0.6.0 repaired at once, and unpaired the twins.

**Test.** `TwinsIT.aRetaggedFileRepairsTheTwin`.
