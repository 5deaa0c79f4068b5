# A full site crashes during a firework onto three edges of two cores each. It takes 32 cores.
name: full-site-crash-two-cores
seed: 1001
duration_s: 18
steering: off # so that the crash finds the viewers where they are put
generate:
  site_viewers: [2000, 50, 50, 50]
  site_cores: [0, 2, 2, 2]
  rtt_ms: [10, 80]
  timing: spread
  show_seconds: 60
faults:
  - {at_s: 10.2, do: crash, target: s1}
