# Viewers come and go on 24 uneven sites, each of whose disks holds a quarter of the catalogue.
# Without 'routed', each viewer starts at its nearest site.
name: front-door
seed: 4233
duration_s: 160
byte_scale: 0.02
cache: {memory_mb: 16, disk_mb: 72}
routed: true
generate:
  viewers: 4000
  sites: 24
  regions: 4
  site_link_mbps: [900]
  shows: 40
  show_seconds: 20
  timing: scattered
  history: 0
  join_over_s: 140
  rtt_ms: [10, 60]
  detour_ms: 15
