# A forgotten site is named again when its id returns

**Found by** an independent model tester of the fixes to sites.

**How it showed.** A site was stopped, taken out of the map, erased, and forgotten with `--forget-site`. Then a machine with another folder was added under its id. `viewings` and `traces delete --viewer` exited with 3, and said that records were missing on the forgotten folder. In 0.6.0 they exit with 0.

**Cause.** `--forget-site` clears the id in `usedSites`, but the note `ran-as-ID@PLACE` stays. `SiteDisks.notes` takes it for a place that was left behind.

**Fix.** A site marks its last place as left behind only while the log still remembers its id.

**Test.** `MapApplyTest.aForgottenSiteMayReturnOnAnotherFolder`.
