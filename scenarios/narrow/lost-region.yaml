# A twentieth of the next target, for 'lumen simulate --no-check': a quarter of 10,000 on-demand viewers
# lose their region, and the origins have 20 Mbps for each site. Nobody should stall.
name: lost-region
seed: 4413
duration_s: 20
routed: true
origin_rtt_ms: 50
origin_mbps: 240
cache: {memory_mb: 2048, disk_mb: 140000000, warm: true}
generate:
  viewers: 10000
  sites: 24
  regions: 4
  site_cores: [32]
  shows: 1000
  show_seconds: 7200
  timing: scattered
  history: 0
  join_over_s: 11.7
  slow_share: 0.2
  rtt_ms: [10, 60]
  detour_ms: 1
faults:
  - {at_s: 14, do: crash, target: r2}
