# A full site, scattered over two two-hour shows at real size. Its disk is empty, so every tile comes from an origin.
name: cold-lone-viewers
seed: 7416
duration_s: 30
cache: {memory_mb: 2048, disk_mb: 400000}
generate:
  viewers: 2000
  shows: 2
  show_seconds: 7200
  timing: scattered
  join_over_s: 5
  history: 0
  site_cores: [4]
