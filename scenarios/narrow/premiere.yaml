# A premiere at four cold sites, for real processes on 8 cores. The origins send 7.5 times the sites' base layers.
name: narrow-premiere
seed: 9513
duration_s: 40
origin_rtt_ms: 90
origin_mbps: 20
generate:
  viewers: 48
  sites: 4
  site_link_mbps: [150]
  show_seconds: 120
  timing: aligned
  join_over_s: 10
  rtt_ms: [10, 60]
  history: 0
