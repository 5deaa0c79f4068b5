# A store that is moved by the manual cannot be read

**Found by** an independent model tester of the operator's tools.

**How it showed.** After two moves the stores were ready, and an export failed.

**Cause.** The certificates named the old hosts, and `keys issue` replaces none.

**Fix.** The steps include `keys rotate-nodes`, and stop the old process first.

**Cost.** None.

**Test.** `StoreProceduresIT`.
