# `revoke` ended another viewer with a lookalike name

**Found by** an independent model tester of the trace stores.

**How it showed.** Tickets keep two names with one Unicode normal form apart, but a revocation of either ended both.

**Cause.** Revocations were kept by the digest of the normal form.

**Fix.** A name that is not in normal form has a key of its own, and its tickets have the claim `exact`. A ticket without that claim is an earlier version's, and is still ended by the normal form's entry, so no stored revocation is lost. Sites of earlier versions would not obey the new key, so they refuse it, and `revoke` names them.

**Test.** `TicketJudgeTest.aRevocationTellsNamesOfOneNormalFormApart`, which replaces a test that expected the fault, and `anEarlierVersionsRevocationStillEndsThatVersionsTicket`.
