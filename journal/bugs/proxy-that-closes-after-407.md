# The player cannot pass a proxy that hangs up after asking for a password

**Found by** an independent model tester of the player library.

**How it showed.** The application's own client got through, and the player never did.

**Cause.** A dial opens no second socket once one has been answered, so as to spare a busy site. The proxy's 407 counted as that answer.

**Fix.** A proxy's challenge allows another socket.

**Cost.** None is known.

**Test.** `OkHttpTransportTest.aProxyThatHangsUpAfterAskingForAPasswordIsCalledAgain`.
