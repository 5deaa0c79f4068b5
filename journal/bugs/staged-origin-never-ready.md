# An origin on a second machine is sometimes never ready

**Found by** `StageIT`, in one of three whole runs of the tests.

**How it showed.** With clocks slowed by 1.5, `stage warm-up` said that `origin2` was not ready within 90 s. The nodes' logs were not kept.

**Cause.** Not known. That origin has copied keys, so it is the first node whose readiness needs a running control log.

**Open.**
