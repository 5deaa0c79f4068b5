# A full site plays on demand from a warmed disk, which hangs while viewers are still joining.
name: hung-disk
seed: 1005
duration_s: 30
cache: {disk_mb: 10000, warm: true}
generate:
  viewers: 2000
  shows: 4
  show_seconds: 120
  timing: scattered
  join_over_s: 5
  history: 0
faults:
  - {at_s: 3, do: slow_disk, target: s1, iops: 0, for_s: 30}
