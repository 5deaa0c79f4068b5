# The shared link drops what would wait over 10 ms.
name: shallow-queue
seed: 1001
duration_s: 60
generate:
  viewers: 200
  rtt_ms: [40]
  queue_ms: 10
