# OkHttp logs that the player has leaked a connection

**Found by** an independent model tester of the fixes for superseded players, who counted 57 such warnings in one run. That run was not repeated, so other causes are not ruled out.

**How it showed.** The application's log had a warning for each, and OkHttp held the connection's buffers until a garbage collection. The socket itself was closed.

**Cause.** When a site refuses a dial, it closes the WebSocket, and OkHttp stops reading. The player had sent nothing, so it cancelled the call in place of closing it. Only a read or a write notices a cancel, and none was left.

**Fix.** The transport answers a site's close with its own.

**Cost.** None.

**Test.** `OkHttpTransportTest.aConnectionThatTheSiteClosesBeforeAnythingWasSentIsReleased`.
