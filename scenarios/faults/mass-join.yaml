# 3,000 viewers join three edges within 2 s. The fault is the machine: run it under taskset.
name: mass-join
seed: 1001
duration_s: 14
byte_scale: 0.25
generate:
  site_viewers: [1000, 1000, 1000]
  rtt_ms: [10, 80]
  site_link_mbps: [6000]
  timing: spread
  show_seconds: 60
