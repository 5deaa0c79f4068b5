# A site crashes, and its 400 viewers land on a neighbor whose warmed disk takes 20 operations a second.
name: failover-onto-slow-disk
seed: 1005
duration_s: 30
steering: off
cache: {disk_mb: 10000, warm: true}
generate:
  site_viewers: [400, 1200]
  shows: 4
  show_seconds: 120
  timing: scattered
  join_over_s: 5
  history: 0
faults:
  - {at_s: 10, do: slow_disk, target: s2, iops: 20, for_s: 20}
  - {at_s: 15, do: crash, target: s1}
