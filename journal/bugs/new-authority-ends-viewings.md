# The manual's steps for a new authority ended every viewing

**Found by** an independent model tester of the operator's tools.

**How it showed.** Nodes read the operator's own keys folder, as after `init` and `up`. Between the first two steps, every viewing ended with bad ticket.

**Cause.** The first step made a new ticket key in the live folder, and only the second put the old one back.

**Fix.** The steps now build the folder elsewhere, and swap it in when it is whole.

**Test.** `NewAuthorityIT` follows the steps while a viewer plays, and takes the list of files to copy from the manual.
