# Four channels of AC-3 lost their center

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The singer, on the center of left, right, center and surround, was not in the show.

**Cause.** "4.0" was taken for no tag, since AAC calls any four channels that. They were then read as ambisonic, where the third is up and down.

**Fix.** AC-3, E-AC-3, DTS and TrueHD always name their speakers, and are believed.

**Test.** `BroadcastFilesTest.fourChannelsOfAc3AreNotAmbisonic`.
