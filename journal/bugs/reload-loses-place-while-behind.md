# A reload loses its place at a site that is behind

**Found by** `BrowserWaitingIT`, which failed in one whole run of three.

**How it showed.** A page was reloaded at a full site while another viewer waited, and never played again.

**Cause.** A site keeps a place only while somebody is in its line, and [one that is behind](../overload-loops.md) puts nobody in line. In 9 of 16 traced runs the line was empty at the reload, so no place was kept. They passed only because the page was back within a tenth of a second, before the other viewer asked again. The failed run itself was not traced.

**Fix.** Such a site keeps its line as any other does, and only holds its calls back. The first in line may take a free place when it asks by itself.
The first fix kept a place for 5 s after the site had passed a viewer over. That was a second rule to correct the first, and it still let viewers take each other's turns.

**Tests.** The three of a site that is behind, in `WaitingViewersTest`. `BrowserWaitingIT` meets the race only by chance.
