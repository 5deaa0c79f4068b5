# `life_s: 600.0` was refused

**Found by** an independent model tester of the shop.

**How it showed.** A shop whose language writes numbers with a point got 400, though the OpenAPI file calls 600.0 an integer.

**Cause.** Jackson either refuses every such number, or cuts 600.5 to 600.

**Fix.** `WholeNumbers` takes exactly whole values, in every request.

**Cost.** None.

**Test.** `JsonTest.aWholeNumberMayHaveAPoint`.
