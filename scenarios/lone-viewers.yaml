# The ordinary evening of a replay service: a full site, scattered over two two-hour shows at real size.
# Nearly every viewer is alone in its segment, and every tile is on the site's disk.
name: lone-viewers
seed: 7411
duration_s: 30
cache: {memory_mb: 2048, disk_mb: 400000, warm: true}
generate:
  viewers: 2000
  shows: 2
  show_seconds: 7200
  timing: scattered
  join_over_s: 5
  history: 0
  site_cores: [4]
