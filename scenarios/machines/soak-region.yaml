# Two hours of churn in one region. Five viewers a second join, watch one of 40 four-minute shows and
# leave, so about 1,200 are there at a time. Caches evict throughout. The record takes about 15 GB.
name: soak-region
seed: 4403
duration_s: 7200
byte_scale: 0.2
routed: true
bucket_servers: 1
cache: {memory_mb: 512, disk_mb: 4000, pool_seconds: 192}
generate:
  site_viewers: [14000, 9000, 6000, 4000, 3000]
  site_link_mbps: [1500]
  regions: 1
  fill_mbps: 5000
  shows: 40
  show_seconds: 240
  timing: scattered
  history: 0
  join_over_s: 7180
  rtt_ms: [10, 60]
  detour_ms: 5
