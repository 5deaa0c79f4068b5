# A site admits an expired ticket if it and the registrars all lose time

**Fixed** with [the control log](../revocations-in-the-log.md). After a reboot a site now takes no ticket until it has heard an origin's clock, and passes still play. `AccessTest.withEveryOriginDownASiteTakesTicketsAfterARestartButOnlyPassesAfterAReboot` tests it. The rest of this page is from before.

It was found by the model that fixed the bugs of tickets and keys, by reading.

**How it showed.** The whole cluster stopped for a few seconds. The clocks of a site and of every registrar that it heard lost an hour, and they started with the origins still down. The site admitted a ticket that had expired before the stop.

**Cause.** The site goes by [what those nodes recall](restart-without-origins-refuses-tickets.md) of the origin's clock. They kept only its distance from their own, so they could not see that it now lay before the stop.

**Fix.** Each node also saves a time that the origin's clock has passed, once a minute, and carries it forward on its monotonic clock. While its wall clock puts the origin more than 2 s before that time, it recalls nothing. Without enough nodes that do, the site answers full.

**Second fix.** An independent model reviewer pointed out that a machine which has not rebooted has measured the stop. A node now also saves its boot's id, and how far the origin's clock was from its monotonic one. On the same boot the next process goes on from that, so any loss of over 2 s shows.
The measure only ever makes a node recall nothing. It is never used as the time, since it leaves out a suspend and may be too short.

**Not chosen.** To forget the distance for good once the clock has shown itself wrong. A machine often starts with a wrong clock and is set right a moment later, and should then count again.

**Cost.** `access.json` gains two fields, and is rewritten once a minute. A failure of that write alone is ignored.
If most registrars' clocks are set back by over 2 s during a stop, even rightly, only passes work until an origin is heard. That was already so if they were set back while the nodes ran.

**What is left, and why no fix exists after a reboot.** Take a ticket that expires half an hour after the cluster stops, and two histories.

1. The site and the registrars start a minute later, with right clocks.
2. They start an hour and a minute later, with clocks that have lost an hour, as those of machines with no battery do when they go on from their last saved time.

The disks are the same, since they were written before the stop. Every wall clock reads the same, monotonic clocks begin anew, and no origin answers. So the site gives one answer in both. The ticket must play in the first, since sites check tickets with every origin down, and must not in the second.
To refuse it in both was the earlier behavior, which kept everybody out after every power cut. Saving once a minute adds up to a minute to the loss that goes unseen.

A save at a clean stop would remove that minute, and nothing of a loss as long as the stop, so we left it out.

**Tests.** `RecalledClocksTest`, and in `AccessTest`, `norThoughAllClocksDid` and `norThoughAllClocksStoodStillThroughAStopOfAnHour`. `AccessTest.norIfTheMachinesRebootedInThatStop` is marked as a known bug.
