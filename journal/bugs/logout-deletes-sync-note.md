# A logout could take the note by which a registrar notices a rollback

**Found by** a model, by reading. It was not tried under systemd.

**Cause.** By default systemd deletes an ordinary user's shared memory when that user's last session ends. [The note](registrar-rolled-back-in-place.md) came back only with the next change, which on a quiet cluster may take an hour.

**Fix.** The disk's probe writes it again within 2 s. The unit asks for a system user, whose memory systemd leaves alone also while the node is stopped.

**Test.** `LogFileTest.aNoteOfTheLogsLengthThatWasDeletedIsWrittenAgain`.
