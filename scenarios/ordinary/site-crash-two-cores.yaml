# The same as site-crash.yaml, but the edge that takes the 400 has only two cores.
name: site-crash-two-cores
seed: 1001
duration_s: 30
steering: off # so that the crash finds the viewers where they are put
generate:
  site_viewers: [400, 1800]
  site_cores: [0, 2]
  rtt_ms: [10, 80]
  timing: spread
  show_seconds: 60
faults:
  - {at_s: 21.4, do: crash, target: s1}
