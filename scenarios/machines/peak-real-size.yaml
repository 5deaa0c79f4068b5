# The peak's three full sites at real size, for their clearings and regrants. Viewers are neither routed
# nor steered, so a crowd on its site's machine puts no bytes on the machines' network.
name: peak-real-size
seed: 4402
duration_s: 60
byte_scale: 1
steering: 'off'
bucket_servers: 1
cache: {memory_mb: 2048, disk_mb: 30000000, warm: true}
generate:
  site_viewers: [2000, 2000, 2000]
  fill_mbps: 2000
  shows: 100
  show_seconds: 7200
  timing: scattered
  premiere: {share: 0.5, at_s: 12}
  history: 0
  join_over_s: 12
  rtt_ms: [10, 60]
