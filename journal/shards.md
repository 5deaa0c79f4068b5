# A site on many cores

Shards take each step of a tick together, at one price. [The manual](../docs/design/auction.md#shards) has the rule.
