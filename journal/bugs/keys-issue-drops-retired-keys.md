# Keys that were made again from the secrets lacked the retired ticket keys

**Found by** the model that fixed the bugs of tickets and keys, by reading.

**How it showed.** `keys issue` on `operator/` and `origin/` alone wrote a public file without the retired keys, whose passes should last 36 hours.

**Cause.** Only the public file held those keys.

**Fix.** `origin/retired-ticket-keys.json` holds their public parts too. It is a file of its own, since an earlier origin would take any key in its signing file for one that signs.

**Limit.** A key that version 0.4.0 retired gets there at the next change of ticket keys.

**Test.** `KeysTest.keysThatAreMadeAgainFromTheSecretsKeepRetiredKeysButNoLeakedOne`.
