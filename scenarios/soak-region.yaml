# Two hours of churn in one region. Five viewers in two seconds join, watch one of 40 four-minute shows
# and leave, so about 600 are there at a time. Caches evict throughout. The record takes about 8 GB.
name: soak-region
seed: 4403
duration_s: 7200
byte_scale: 0.1
routed: true
cache: {memory_mb: 300, disk_mb: 1500, pool_seconds: 192}
generate:
  site_viewers: [7000, 4500, 3000, 2000, 1500]
  site_link_mbps: [750]
  regions: 1
  fill_mbps: 5000
  shows: 40
  show_seconds: 240
  timing: scattered
  history: 0
  join_over_s: 7180
  rtt_ms: [10, 60]
  detour_ms: 5
