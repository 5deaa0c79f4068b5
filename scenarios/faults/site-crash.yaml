# A site crashes during a firework, and its 400 viewers land on a neighbor that has 1,800.
name: site-crash
seed: 1001
duration_s: 35
steering: off # so that the crash finds the viewers where they are put
generate:
  site_viewers: [400, 1800]
  rtt_ms: [10, 80]
  timing: spread
  show_seconds: 60
faults:
  - {at_s: 21.4, do: crash, target: s1}
