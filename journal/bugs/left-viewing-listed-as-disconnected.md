# A viewing that ended just before a crash is listed as disconnected

**Open.** **Found by** an independent model tester's load of random faults.

**How it showed.** A player closed 0.12 s before its site was killed. Its record has 18.2 s of play and ends with `disconnected`, not `left`. It was one of 237 viewings. An earlier run had one wrong record too, whose details were not kept.

**Likely cause.** The site had saved the viewing as open, and not yet its end. No fix was tried, and no test shows it.
