# A full site, scattered over 100 two-hour shows at real size. All 13 TB are on its disk.
name: hundred-shows
seed: 7412
duration_s: 30
cache: {memory_mb: 2048, disk_mb: 14000000, warm: true}
generate:
  viewers: 2000
  shows: 100
  show_seconds: 7200
  timing: scattered
  join_over_s: 5
  history: 0
  site_cores: [4]
