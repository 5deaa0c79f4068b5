# A viewing just after a show's first sale is not found by its title

**Found by** an independent model tester of the core.

**How it showed.** With no fault, 5 of 16 viewings that ended within about 2 s of a new show's first sale had an empty title for good. `lumen viewings --show TITLE` left them out, and exited with 0.

**Cause.** A site learns titles by gossip, and put into a record whatever it knew when it wrote the line. By reading, the show's metrics kept the empty title too, for as long as it played.

**Fix.** A query gives an untitled record the title that the site knows by then. A show gets new series once its title is known.

**Rejected.** Holding a record back until the title comes: a crash would lose it.

**Cost.** What was counted before the title came stays under the empty one.

**Test.** `ViewingsTest.aViewingThatEndsBeforeTheSiteHasHeardTheTitleIsFoundByIt`.
