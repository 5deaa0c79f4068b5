# A site's other machine gives a kept place away

**Found by** an independent model tester of the core.

**How it showed.** At a site of two machines, 11 viewers played and five waited. Some called `replaceTicket`, one at a time. In each of two runs, one of them was refused and stalled until the run ended, while a waiter got its place. With one machine, none of eight did. In 0.6.0, which kept no places, all eight stalled.

**Cause.** The place is kept only in its own machine's `WaitingLine`. `Admission.demandAt` reports one viewer fewer, so the sibling calls its own line, whose head has a standby open and may come first.

**Open.**
