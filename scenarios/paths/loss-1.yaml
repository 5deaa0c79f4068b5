# One packet in a hundred is lost, each way.
name: loss-1
seed: 1001
duration_s: 60
generate:
  viewers: 200
  rtt_ms: [40]
  loss_pct: [1]
