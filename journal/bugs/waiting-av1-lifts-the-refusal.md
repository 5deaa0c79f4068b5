# An AV1 copy that waits for its twin lets `publish` take H.264 off sale

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A title was on sale in H.264. The AV1 folder of a new film was copied in, and waited for its twin. `publish --codec av1` of that film, with no `--av1-only`, then exited with 0. A new ticket ended in `UNSUPPORTED_CODEC` on a player without AV1.

**Cause,** by reading. `StoredVersions.beside` counts the waiting copy as on sale, and as the newest. So `ShowCatalogue.wouldDisplaceH264` takes the title to be sold only in AV1 already, and the command commits the show.

**Open.**
