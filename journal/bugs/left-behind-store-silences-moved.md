# A moved store falls silent when its former process starts once more

**Found by** an independent model tester of the trace stores. The fix of [moved-store-votes-twice](moved-store-votes-twice.md) had caused it.

**How it showed.** A store was moved. Its former process started with the old cluster file, as after a reboot of the old host, and was stopped. The moved store stayed silent, so one more crash stopped all saving. Nothing was lost.

**Cause.** Any disk that started could claim its store's id, and a process that had lost the id never claimed it again.

**Fix.** Each status says which address the sender's cluster file gives the receiver. A starting store that holds neither the id nor that address makes no claim, falls silent and says why. It also hangs up, since peers answer on the newest connection.

**Other ways and wrong guesses.** Letting the loser claim again would have two running processes take the id in turn. The first version also applied the rule to a store that was ready, which one peer with an old disk and an old file could then have silenced. It also did not hang up; a reading of the transport showed that the moved store would have heard nothing while the former process ran.

**Cost.** A status grows by 16 bytes. A new or moved disk waits until both peers' files spell its address as its own does. Each start of the former process keeps the peers' messages from the moved store until it hangs up, which it does once a second.

**Tests.** `DiskIdentityTest.theFormerProcessOfAMovedStoreDoesNotTakeItsIdBack` and `aMovedStoreWaitsForThePeerThatHasTheOldFile`, and `PeersTest.aProcessThatHangsUpLeavesItsIdToTheOneThatListens`.
