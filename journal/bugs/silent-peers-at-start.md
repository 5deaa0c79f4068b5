# A healthy `lumen up` warns of silent peers

**Found by** the project's own `OperatorIT`, on two cores.

**How it showed.** Stores and sites logged warnings about nodes that were still starting. The test had been taught to overlook them. A plain `lumen up` on two idle cores logged three and five.

**Cause.** A peer counted as failing after a second or so, whenever that was. Ten nodes keep two cores busy for 50 s until all are ready, and leave each other unanswered for up to 8 s meanwhile.

**Failed attempt.** A node logged no silent peer in its first 20 s. On two cores it needs about that long to open its port, so the grace was over when the silences came.

**Fix.** In its first two minutes a node logs a peer only once that has been silent for 20 s on end. Its status, readiness and metrics show the peer at once. `OperatorIT` again allows no warning.

**Cost.** In those two minutes, a peer that is really down is logged 20 s later.

**Test.** `FailingPartsTest` and `OperatorIT`.
