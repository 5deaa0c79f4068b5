# The nginx example served compressed files to sites

**Found by** an independent model tester.

**How it showed.** After a downloader that asks for gzip had filled the cache, sites found every byte wrong.

**Cause.** It passed `Accept-Encoding` on, and ignored `Vary`.

**Fix.** It clears that header.

**Test.** `NginxExampleTest`.
