# Lone viewers at four cold sites, for real processes on 8 cores. The origins send 7.5 times their base layers.
name: narrow-on-demand
seed: 7
duration_s: 30
origin_rtt_ms: 60
origin_mbps: 160
generate:
  viewers: 32
  sites: 4
  site_link_mbps: [100]
  shows: 8
  show_seconds: 600
  timing: scattered
  join_over_s: 8
  rtt_ms: [10, 60]
  history: 0
