# After very many deletes, none reaches the viewing records

**Found by** a model that read the journal and the code.

**How it showed.** It was not seen in a cluster. Near 258,000 deletes the list passes the 32 MiB that a node takes in one answer.

**Cause.** A store sent the whole list at once, and a site swallowed the failure.

**Fix.** The list comes in pages of 20,000. A site that has not had it for a minute logs why, and `lumen_viewings_deletes_unheard_seconds` raises `LumenDeleteUnfinished`.

**Cost.** A store keeps the list in memory once more. It still travels whole when it has changed, and a site of version 0.4 still asks for it in one piece.

**Test.** `DeleteWatchTest.aListOfDeletesThatFitsNoAnswerArrivesWhole`.
