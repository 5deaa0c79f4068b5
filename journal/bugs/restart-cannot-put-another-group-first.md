# `lumen restart` could not put another group of registrars first

**Found by** an independent model tester of the operator's tools.

**How it showed.** The manual says to stop the former first group, edit the file, and restart every registrar. `lumen restart` waited out its time at the first of the new group, and exited with 3. The control log stayed down, and nothing was sold. Release 0.6.0 went through.

**Cause.** A first registrar is no longer ready while it is alone. Its peers take up the log only at their own restarts, which the command would not begin until the first was ready.

**Fix.** The command goes on from a first registrar that has come back and is not ready, if the next node is a first registrar that says it has no log. To end that one cannot stop the log. All of them must still be ready before it goes further.

**Rejected.** To go on whenever a registrar finds no majority: in an ordinary rolling restart, that would end the second of three while the first has yet to join.

**Cost.** The group's registrars must be named one after another.

**Test.** `RestartWaitTest.aRegistrarThatIsNotReadyIsPassedOnlyForOneThatLacksTheLog`.
