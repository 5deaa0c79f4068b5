# A full site scattered over twelve short shows, the first the most popular: 26 GB, ten times the cache.
name: catalogue-tenfold
seed: 1006
duration_s: 40
cache: {memory_mb: 2048, disk_mb: 512}
generate:
  viewers: 2000
  shows: 12
  show_seconds: 120
  timing: scattered
  join_over_s: 5
  history: 0
