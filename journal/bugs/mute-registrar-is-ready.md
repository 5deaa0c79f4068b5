# A registrar that cannot reach the others stays ready

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Drop the connections that one following registrar makes to the other two, and leave theirs to it. All three stay ready. Stop the other follower, as a rolling restart would. Sales then get 503. Without the firewall they go on.

**Cause.** `LogMember.doesItsPart` asks only whether the member hears the leader. Its answers travel on connections of its own, so it counts for no majority.

**Fix.** A member does its part only while its own messages arrive at the leader. It answers each heartbeat, so that costs no message.

**Test.** `LogReadinessTest.aMemberThatHearsTheLeaderButCannotAnswerIsNotReady`.
