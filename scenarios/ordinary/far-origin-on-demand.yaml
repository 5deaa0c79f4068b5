# A cold full site, scattered over three times its cache, whose origins are 150 ms away.
name: far-origin-on-demand
seed: 1005
duration_s: 30
origin_rtt_ms: 150
cache: {memory_mb: 2048, disk_mb: 512}
generate:
  viewers: 2000
  shows: 4
  show_seconds: 120
  timing: scattered
  join_over_s: 5
  history: 0
