# A warmed show pushed itself off the disk, and was listed as whole

**Found by.** An independent model tester of the shows.

**How it showed.** A show that took nine tenths of the cache was warmed beside another show's base layer. The command exited with 0 and listed 100%, with part of the show on disk.

**Cause.** Base layers were spared up to half of the disk, so the show's own first segments went. Whatever was left at the end counted as 100%.

**Fix.** While a show is warmed, base layers are spared only as far as they leave room for it. At the end the site counts the whole segments on its disk, and answers 507 if one is missing.

**Other ways.** Room for just the show's nominal size was too little: the test kept 49 of 50 segments. The room is now a quarter more.

**Cost.** A warming can push out base layers that viewers will need; they are fetched again.

**Test.** `WarmIT.baseLayersOfAnotherShowGiveWay`.
