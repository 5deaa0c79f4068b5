# The Kubernetes example let a drain stop sales (fixed)

**Found by** an independent model reader of the manifests. Nothing was run.

**Cause.** With no disruption budget, draining nodes could take two registrars at once. Their containers come back with an empty `/dev/shm`, and the log then waits for every node. The edges also had no mount for `keys/viewers`, so no browser could be given a trusted certificate.

**Fix.** A budget for each role, an optional secret for that folder, and a paragraph on `/dev/shm`. No API server has read the new lines.

**Cost.** A drain waits for each pod to be ready again.

**Test.** `KubernetesExampleTest.aDrainTakesOnePodOfEachRoleAndEdgesCanHaveACertificateForBrowsers`, which checks only the text.
