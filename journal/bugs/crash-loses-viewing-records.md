# A site's crash loses the whole record of a viewing that does not go on

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** A viewer watched for a minute, its site was killed, and it gave up. `lumen viewings` then had no record of it.

**Cause.** A record reached the disk only when its viewing ended. The design relied on the next site to write the whole of it.

**Fix.** A site saves its open viewings every 5 s in `viewings/open`, and its next start adds them to the records as `disconnected`. Appends are now synced, since a record leaves that file once it has been appended.

**Rejected.** Appending every open viewing to the records now and then would have used up their 256 MiB in hours.

**Cost.** A full site rewrites about 0.9 MB every 5 s. After a crash a site may hold two lines of a viewing, of which the command shows the later.

**Test.** `ViewingsTest.aCrashTakesNoMoreThanTheLastSecondsOfAViewingThatIsUnderWay` and `aDeleteReachesTheSavedViewingsThatAreUnderWay`.
