# An emoji in a comment made `up` stop every node

**Found by** an independent model tester of the operator's procedures.

**How it showed.** An emoji at character 1,024 of the cluster file ended `up`, and every command failed.

**Cause.** The YAML library throws when a surrogate pair straddles the end of its buffer, and the supervisor expected only bad input.

**Fix.** The buffer holds the whole text, and the supervisor ignores an edit whatever the failure.

**Test.** `YamlValueTest.anEmojiMayStandAnywhere`.
