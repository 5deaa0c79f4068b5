# Two packets in a hundred are lost, each way.
name: loss-2
seed: 1001
duration_s: 60
generate:
  viewers: 200
  rtt_ms: [40]
  loss_pct: [2]
