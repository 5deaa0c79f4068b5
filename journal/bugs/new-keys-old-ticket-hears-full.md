# After a new keys folder, old tickets heard "full" for ever

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After the manual's steps for a leaked authority, a ticket of a rotated key was taken for one whose key had yet to arrive.

**Cause.** A new folder numbers its ticket keys from 1 again.

**Fix.** The steps now keep the ticket keys, and replace them in the ordinary way if they leaked too. Numbering keys by the date was not chosen: a newer cluster's tickets would then hear full.

**Test.** None: only the manual changed.
