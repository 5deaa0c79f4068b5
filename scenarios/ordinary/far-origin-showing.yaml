# The reference show at a cold full site whose origins are 150 ms away.
name: far-origin-showing
seed: 1001
duration_s: 30
origin_rtt_ms: 150
generate:
  viewers: 2000
  timing: spread
