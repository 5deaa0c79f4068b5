# Do the random schedules of the trace stores notice a missing fix?

A schedule that passes proves little unless it can fail. So each fix below was taken out of a copy of the code, one at a time, and the schedules were run with their usual seeds until one failed.

| Taken out | Noticed by | First seed |
|---|---|---|
| Disks claim their store's id | `RandomMovesAndClocksTest` | 0 |
| Disks from before a rebuild exchange nothing | `RandomMovesAndClocksTest` | 0 |
| Ages are measured on monotonic clocks | `RandomMovesAndClocksTest` | 0 |
| A vote waits for the setting to last | `RandomMovesAndClocksTest` | 2 |
| A disk's identity includes its place | `RandomOperationsTest` | 9 |
| A store at a former address makes no claim | `RandomOperationsTest` | 0 |
| A chunk that is about to expire is added anew | `RandomOperationsTest` | 3 |
| A chunk goes only when all its positions have expired | `RandomOperationsTest` | 0 |
| An expired position confirms nothing | `RandomOperationsTest` | 1 |
| An announced delete uses up its generation | `RandomOperationsTest` | 2 |
| A delete takes the exact name | `RandomOperationsTest` | 0 |
| A group that returns waits for another's deletes | `RandomOperationsTest` | 0 |
| A rebuilt group takes no claims from another | `RandomOperationsTest` | 1 |
| An empty disk copies the other groups' deletes | `RandomOperationsTest` | 0 |
| An old disk does not vote at once | `RandomOperationsTest` | 0 |
| A peer votes only once its deletes are here | `RandomOperationsTest` | 2 |
| Intents tell two deletes of one generation apart | `RandomRestoresTest` | 0 |
| A delete from before the backup is a question | `RandomRestoresTest` | 1 |
| Sites remember shows' deletes | `RandomRestoresTest` | 0 |
| A store that reopens with less than it had synced stops | `RandomDiskFaultsTest` | 1 |
| A folder of mixed files is refused | `RandomDiskFaultsTest` | 3 |

`RandomFaultsTest`, the oldest schedule, did not notice the two about votes in 100 seeds, and neither did `RandomMovesAndClocksTest`. A schedule in which one store misses a delete and another loses it was added for them.

The first `RandomDiskFaultsTest` did not notice the mixed files, which leave a gap only after two more starts.

The schedules run without the commands. A full disk's purge, titles, the noted groups and a foreign backup's viewers have tests of their own and no schedule.
