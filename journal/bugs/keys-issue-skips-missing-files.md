# `keys issue` does not make a missing public file or credential

**Found by** an independent model tester of the operator's tools.

**How it showed.** Run `init`, and remove one of `public/ticket-keys.json`, `public/operator.sha256` and `operator/token` from the keys folder. For the first two, `validate` says to make the file with `lumen keys issue`. That prints "New certificates: none", exits with 0, and makes none of the three.

**Cause.** `KeyMaker.issueMissing` makes those files only in `create`, which runs only if `public/ca.pem` is missing, and refuses while `nodes/` is there.

**Fix.** Wherever the authority's key is, `keys issue` makes the public files again from the secrets. A lost operator credential gets a successor whose digest stands beside the old one, since others may be using copies; `rotate-operator` ends both.

**Test.** `TypedInputTest.theAdviceToIssueAMissingKeyFileWorks`.
