# `map pull` left out another operator's folder

**Found by** an independent model tester of the operator's tools.

**How it showed.** The next `map apply` took a site's `data` out of the map without a word, and the site restarted on an empty folder.

**Cause.** A pull kept the file's own folders and `listen`, as a node does.

**Fix.** It takes the map's, and prints each change. Only a node that runs on this machine keeps those that the map does not state.

**Test.** `MapEditionTest.aPullKeepsTheRestOfTheTextAndTheFormerFile` and `aPullOnANodesMachineKeepsWhatTheMapDoesNotState`.
