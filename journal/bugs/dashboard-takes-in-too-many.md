# "+N taken in" stayed, and passed the number of viewers

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** A site was lost and came back drained. Its neighbor's notice stayed for good, and said 71 for 60 viewers. A replay with 70 viewers, of whom 35 were lost, said 73.

**Cause.** A loss ended only when the site was up, which a drained one never is. And the count went on for 15 s whatever happened: in the replay the viewers went home, the drain sent them away again, and the neighbor counted them a second time.

**Fix.** The count stops once the lost site has viewers again. It never passes what that site had, or what the neighbor has. The notice ends when the site answers at all.

**Wrong guess.** That players bounced between two sites. The first version therefore had only the bounds, which would have hidden the double count wherever it stayed below them. Printing every round of a real run showed the drain.

**Test.** `DashboardFiguresIT#noMoreAreTakenInThanWereLostAndThatEndsThoughTheSiteComesBackDrained` and `FleetStateTest#viewersThatWentHomeAndAreDrainedAreNotTakenInTwice`.
