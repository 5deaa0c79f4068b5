# Replacing the authority made registrars distrust their logs

**Found by** an independent model tester of the operator's procedures.

**How it showed.** In a cluster whose first registrars had once been changed, follow the four steps with one site down, and restart the registrars together. Nothing was sold, and they asked for that site or a rebuild.

**Cause.** A log's seal holds the text of `public/first-registrars-change`. The steps did not copy that file, and `keys issue` could not make it again from `operator/` and `origin/`. So all three disks looked like copies.

**Fix.** `keys first-registrars` also writes the text to `origin/`, which both procedures keep. `keys issue` and `keys export` make the public file from it if that is missing. The steps now copy the public file too, which covers a change made by 0.6.0.

**Rejected.** A registrar could trust its own seal when the file is missing. But a new registrar would then not know that the group was ever changed, and an old disk would vouch for itself.

**Test.** `FirstRegistrarsTest`, for both procedures.
