# Without TLS anybody could read the records of viewings

**Found by** a model that read the changelog of 0.7.0.

**How it showed.** A site's `/v1/viewings` answered any caller, where 0.6.1 had asked for a credential.

**Cause.** Origins began to read that route, and without TLS every caller passes for an origin.

**Fix.** The route takes an origin's certificate or the reports credential. Without TLS an origin passes its caller's credential on.

**Cost.** Without TLS, sites need `public/reports.sha256`, and an origin of 0.7.0 lists upgraded sites under `missing`.

**Test.** `PlainReportsIT`.
