# A premiere at 24 cold sites. The two origins together send 480 Mbps: 3.3 copies of every level, and 16 times the sites' base layers.
# The control is the same file with 'cache: {warm: true}' and no origin_mbps.
name: cold-premiere
seed: 9511
duration_s: 50
origin_rtt_ms: 90
origin_mbps: 240
generate:
  viewers: 1200
  sites: 24
  site_link_mbps: [500]
  detour_ms: 10
  show_seconds: 3600
  timing: aligned
  join_over_s: 10
  rtt_ms: [10, 60]
  history: 0
