# One 'lumen restart' of a fleet of 240 sites, for 'lumen simulate'. A wave begins every 30 s, which
# is an edge's longest drain and its start.
name: roll-out
seed: 2207
duration_s: 430
byte_scale: 0.01
routed: true
generate:
  viewers: 2400
  sites: 240
  regions: 4
  site_link_mbps: [75]
  shows: 4
  show_seconds: 900
  timing: spread
  history: 0
  rtt_ms: [10, 60]
faults:
  - {at_s: 10, do: roll_out, wave_s: 30}
