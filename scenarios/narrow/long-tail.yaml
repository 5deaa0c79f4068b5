# On demand: nearly every viewer is alone in its segment, caches are cold, and the origins send 4 Mbps a viewer, over three times the base layers.
# The control is the same file with no origin_mbps, and --link-scale 0.4, which also leaves 4 Mbps a viewer.
name: long-tail
seed: 9512
duration_s: 40
origin_rtt_ms: 50
origin_mbps: 800
generate:
  viewers: 400
  sites: 8
  site_link_mbps: [500]
  detour_ms: 10
  shows: 20
  show_seconds: 1800
  timing: scattered
  join_over_s: 10
  rtt_ms: [10, 60]
  history: 0
