# The release checks of 0.7.0

The *outside cases* are 345 scripts, each of which repeats one bug that an earlier review found. They are not in this repository. Version 0.7.0 changed how maps, deletes and shows are handled, and they had never all been played on it.

## The outside cases

They were played on `543747f15`, five at a time on eleven cores, each in a network namespace of its own. The cores were 50 to 90% busy.

| Outcome | Cases |
|---|---|
| Passed | 336 |
| Failed | 6 |
| Not set up | 2 |
| Not played | 1 |

25 cases and four of their shared modules needed [another set-up](replaced-tests.md#the-outside-cases). None showed a loss or a wrong answer.

These failed: `power-cut-with-dead-registrar-darkens-fleet`, `lost-first-registrars-blur-every-region`, `tenth-denies-sharp`, `republished-show-is-unknown`, `random-faults` and `missed-unpublish-no-alert`.
`drained-machine-closes-site-to-router` and `scattered-viewers-get-no-crowd-map` did not set up, and `av1-publish-starves-cluster` was not played.

## Upgrading a playing cluster

A cluster of `06140673` with 600 viewers was upgraded to `5232c7800` by [the manual](../docs/tasks/operating.md#upgrading), while 90 more joined with tickets that 0.6.1 had sold in advance. Nobody stalled.
