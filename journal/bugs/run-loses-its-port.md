# A run on loopback could find a node's port taken

**Found by** repeated runs of `lumen demo`, while other runs played on the same machine.

**How it showed.** Once, a site ended with "cannot listen on 127.1.0.9:37797".

**Cause.** All runs use the same addresses, and keep apart by holding their nodes' two ports on 127.0.0.1. A shaper asked the kernel for any port of its site's address, and so could get one of those, its own run's or another's.
The holder of the port had gone when it was looked for, so this is the only cause that was found, and not a proven one.

**Fix.** Shapers use a third port, which the run holds in the same way.

**Test.** `LoopbackNetworkTest`.
