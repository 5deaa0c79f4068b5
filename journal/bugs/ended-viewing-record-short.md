# A viewing that the site ends lacks its last seconds

**Found by** an independent model tester of the browser player.

**How it showed.** A viewer watched for 7 s and then opened the link on another device. Her record had almost no time played.

**Cause.** A player reports every 10 s and when it leaves. When the site ended the connection, the record kept the last report.

**Fix.** The site follows the bids of every player, and adds to the record what they show after the last report.

**Cost.** The metrics lack that stretch unless the player reports it elsewhere, so that it never counts twice.

**Test.** `ViewingsTest.aViewingThatTheSiteEndsHasWhatWasPlayedSinceItsLastReport`.
