# The reference region: five neighboring sites of 10 Gbps, of which one is full.
name: region
seed: 1001
duration_s: 60
generate:
  site_viewers: [2000, 700, 330, 200, 140]
  detour_ms: 15
  timing: spread
