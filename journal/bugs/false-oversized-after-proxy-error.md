# A good connection is cut for an "oversized message" after a proxy's error

**Found by** an independent model tester of the player library.

**How it showed.** A proxy answered 502 until the site was up. Players then lost their connections after about a megabyte.

**Cause.** OkHttp pooled the socket that had had the 502. The next dial reused it, while the first dial's count of undelivered bytes went on growing.

**Fix.** The transport has a pool of its own, which keeps no idle socket.

**Cost.** None is known.

**Test.** `OkHttpTransportTest.aSocketThatHasHadAnErrorPageIsNotKeptForTheNextDial`.
