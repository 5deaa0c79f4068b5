# Unfinished requests end an origin or an edge

**Found by** an independent model tester of floods.

**How it showed.** About 1,400 connections with no credential each sent 2,600 header lines `a:b`, and waited. The node ran out of heap.

**Cause.** Both Netty decoders bounded the bytes of the headers, and each line takes about 130 bytes of heap.

**Fix.** `RequestHeads` allows 100 lines, on both ports. By arithmetic that is not enough: a head can still take 40 KiB, and 16,384 of those are more than an origin's heap. One read can also bring 128 whole requests, and a storefront's body may take 1 MiB.
So a `ConnectionBudget` bounds what all unfinished and queued requests hold, and closes the oldest.

**Not taken.** A low cap on connections that have shown no credential: after an origin's restart, thousands of its sites' handshakes are in that state at once.

**Cost.** A few short locks for each request.

**Tests.** `PortBoundsTest`, and `ViewerPortTest.aRequestMayHaveAHundredHeaderLines` and `unfinishedRequestsHaveALowerBoundThanSilentConnections`.
