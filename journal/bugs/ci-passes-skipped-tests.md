# CI passed with skipped tests, and ran conformance beside other clusters

**Found by** a model's review of the checks.

**Cause.** Tests skip themselves where a tool is missing, and nothing counted them. `ConformanceIT` judges deadlines with no excuse, yet ran beside other clusters. It also gave its nodes ports from the range of outgoing connections, which could take one while its node was down.

**Fix.** `.ci/run` fails if a report lists a skipped test. `ConformanceIT` has the tag `alone`, and takes ports below that range.

**Cost.** CI takes as much longer as that test runs.
