# A delete that a gateway hung up on erased a file of the next copy

**Found by** an independent model tester of the fixes for tickets and caches.

**How it showed.** A gateway closed the connection of one delete, and passed the request on seconds later. `unpublish` and then `publish` exited with 0, and the new copy lacked a base layer.

**Cause.** An origin kept its flag up only after a 504 or a read that timed out.

**Fix.** It keeps it unless the store itself has answered, or no connection was made. A 502 is no answer either. The first attempt overlooked a refusal that had been wrapped in advice, and `OddBucketIT` found the flags that it left.

**Cost.** A store that restarts in the middle of a delete holds off that show's publishers for 15 minutes.

**Test.** `BucketRemovalIT.soDoesOneThatAGatewayFailed`.
