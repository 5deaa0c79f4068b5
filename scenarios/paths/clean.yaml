# A tenth of the reference show, 40 ms from its viewers. The other files here are measured against it.
name: clean
seed: 1001
duration_s: 60
generate:
  viewers: 200
  rtt_ms: [40]
