# `revoke` succeeded while a site that its file lacked admitted the viewer

**Found by** an independent model tester of the operator's tools.

**How it showed.** A site had been added from another copy of the cluster file, and was cut off. The registrars and origins were paused for the command's first 4 s. It then committed, asked only its file's sites, and exited with 0.

**Cause.** `MapClient.current` gave up after 2 s, and returned the file's map without a word. Every command shared it.

**Fix.** `KnownMap` decides this for all commands. A registrar gives the map after a linearizable read. Failing that, the newest map that any node runs on is used, with a doubt, on which a command that speaks for every node exits with 3. `revoke` and `unpublish` read the map after their commit.

Reading the code showed a second way: a file wins a tie of versions, so an edit that was never applied hid a site too. A node that the registrar counts in and the file lacks is now a doubt as well.

**Failed attempt.** At first one node's unreadable answer ended any command with status 2, since every node may now be asked. `RestartWaitTest` showed it. `OperatorClient` counts that as the node's failure.

**Cost.** While the control log is down, `viewings` and `traces delete --viewer` do their work but exit with 3, and a command may take up to 7 s more. A cluster on one machine that has provably never had a log is exempt.

**Test.** `CommittedMapTest.anEditThatWasNotAppliedHidesNoNodeFromARevocation` and `withoutTheLogNoCommandSpeaksForEveryNode`.
