# Answers that are read slowly end a node

**Found by** an independent model tester of floods.

**How it showed.** 80 queries for viewing records, each read at 100 kB a second, ended an edge for lack of memory.

**Cause.** Each query held a file's records, its answer and a copy of that, and any number ran at once. Reading showed the same for every large answer, such as pages of traces and lists of showings.

**Fix.** Four queries run at a time, and write 1,000 records at once. For all other routes, `HttpConnection` counts the large answers that wait to be read, and gives 503 past 64 MiB. Nodes are exempt, or sites that all need one snapshot could keep each other from it.

**Tests.** `PortBoundsTest.largeAnswersAreRefusedWhileOthersWaitToBeRead` and `EdgeServerTest.queriesForRecordsOnAHungDiskAreFewAndSilenceNoOtherRoute`.
