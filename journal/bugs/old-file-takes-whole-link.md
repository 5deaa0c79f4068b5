# A file from when it was alone gave a cut-off machine the whole link

**Found by** the model that [mended the same for a new machine](copied-map-overfills-link.md), which listed it as a limit.

**How it showed.** One of two machines got an old copy of the cluster file, and reached no registrar. It sent base layers within the whole link, beside its sibling's 64%.

**Cause.** A site's only machine takes the whole link unless the registrars object, so that it can serve while they are down.

**Fix.** A machine that has had siblings raises its floor only once it has held the seat alone. A file in its data folder carries that over a restart.

**Cost.** If a site really was cut down to one machine while that was stopped, the machine's first start needs the registrars.

**What cannot be mended.** A machine that was always alone is cut off from everybody, and the operator adds a sibling and says with `--stopped` that the first does not run. The old machine sees exactly what it sees when only the registrars are down, and then promise 3 needs the whole link. The new one sees exactly what it sees when the old one is dead, and then it must serve. No message passes between them, so any rule that is right in those two worlds overfills the link in this one. To refuse `--stopped` would only move the same false word to the removal of the machine. The same holds for an old file on an empty disk. Grants still fit, since they need the seat.

**Tests.** `LinkLeaseTest.aFileFromWhenItWasAloneGivesAMachineTheWholeLinkOnlyWithTheSeat` and `MapApplyTest.aMachineThatHasSharedItsLinkTakesNoneOfItOnAnOldFileAlone`.
