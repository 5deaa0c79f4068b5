# A healthy `lumen up` warns of silent peers

**Found by** the project's own `OperatorIT`, on two cores.

**How it showed.** Stores and sites logged warnings about nodes that were still starting. The test had been taught to overlook them.

**Cause.** A peer counted as failing after a second or so, whenever that was.

**Fix.** In its first 20 s a node shows a silent peer in its status and metrics, but does not log it. `OperatorIT` again allows no warning.

**Cost.** A peer that is really down is logged up to 20 s later after a start.

**Test.** `FailingPartsTest` and `OperatorIT`.
