# A quarter of 240 sites die at once, in six whole regions, with about 10 Mbps of link for each viewer.
# For 'lumen simulate' only. Compare worst5_db with that of a run without the faults.
name: lost-quarter
seed: 4251
duration_s: 60
routed: true
generate:
  viewers: 4800
  sites: 240
  regions: 24
  site_link_mbps: [200]
  timing: spread
  show_seconds: 120
  history: 0
  join_over_s: 12
  rtt_ms: [10, 60]
  detour_ms: 5
faults:
  - {at_s: 20, do: crash, target: r2}
  - {at_s: 20, do: crash, target: r3}
  - {at_s: 20, do: crash, target: r9}
  - {at_s: 20, do: crash, target: r14}
  - {at_s: 20, do: crash, target: r15}
  - {at_s: 20, do: crash, target: r21}
