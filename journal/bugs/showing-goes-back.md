# A corrected clock takes a showing's viewers back

**Found by** two independent model testers, of showings and of recorded histories.

**How it showed.** The showing's origin restarted with a clock that was 8 s slow, or had a fast one put right. Its viewers went back, as from segment 17 to 11, which breaks promise 5.

**Cause.** Both players took a playhead that was over 250 ms ahead for lost, and jumped to the showing, in either direction.

**Fix.** A player knows how far it has displayed the show since the viewer's last seek, and no jump goes below that. When it is ahead, it holds its picture. It also goes by the playing site's word alone, since sites hear of a correction at different times.

**What would not do.** A floor at the playhead would keep a wrong jump that nobody has seen. The first version of the fix did not place a paused player. So a tab that opened in the background at a remembered position would have waited there for the showing. The first placement now ignores a pause.

**Cost.** After a fast clock is corrected, viewers wait out its whole error.

**Test.** `aViewerWhomACorrectionPutsAheadKeepsItsPictureUntilTheShowingComes`, in `ShowingClockTest`. `ShowingStoryTest` steps the clock both ways, by 0.2 s to an hour, while sites restart.
