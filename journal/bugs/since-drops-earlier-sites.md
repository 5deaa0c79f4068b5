# A query's span drops a viewing's earlier sites

**Found by** an independent model tester of the trace stores.

**How it showed.** A viewer stalled at one site and moved to another. With `--since` after the move, its record had the totals of the whole viewing, but the bytes and stalls of the second site alone.

**Cause.** Each site applied the span to its own line, before the lines were joined.

**Fix.** The command asks again for the margins that the viewings it found reach into, and applies the span to the joined records.

**Cost.** Up to two more requests to each site.

**Test.** `FoundViewingsTest`.
