# Removing a site by the manual loses 29 days of its records

**Found by** an independent model tester who followed the manual.

**Cause.** The manual saves a site's records with `viewings --json`, and then erases its folder. That command covered 24 hours by default, which only `--help` said.

**Fix.** `--json` covers all that is kept, unless `--since` is given.

**Test.** `WholeFilmTest.theTwinsViewingsAreFoundByTheIdOrItsFirstDigitsAndJsonHasAllDays`.
