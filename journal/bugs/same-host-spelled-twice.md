# Two stores of a group share a host that is spelled in two ways

**Found by** an independent model tester of the trace stores.

**How it showed.** Stores at `fd00::a` and `FD00::A` both became ready.

**Cause.** The hosts were compared as text.

**Fix.** They are compared in their canonical form.

**Cost.** None.

**Test.** `TraceServerTest.aHostIsTheSameHoweverItIsSpelled`.
