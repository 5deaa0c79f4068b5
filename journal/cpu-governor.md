# One governor for a site's CPU

[The manual](../docs/design/auction.md#admission) has the rule.
