# A log that nobody read froze a site

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** The reader of a site's standard error stopped, and then a registrar died. Viewers stalled.

**Cause.** Logging wrote straight to the pipe, and `PeerLink` logged under a lock that the site's thread needs.

**Fix.** Nodes, `up` and the dashboard log through `LogQueue`, so no log call blocks, under whatever lock. Logback's asynchronous appender would have done it too, but would have changed the documented `simpleLogger` options.

**Cost.** Past 1 MiB of unread lines, more are dropped and counted. A process that is killed may lose its last line.

**Test.** `LogQueueTest`.
