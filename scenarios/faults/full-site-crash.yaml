# A full site crashes during a firework. Four links at real size would need 40 Gbps.
name: full-site-crash
seed: 1001
duration_s: 35
byte_scale: 0.25
steering: off # so that the crash finds the viewers where they are put
generate:
  site_viewers: [2000, 333, 333, 333]
  rtt_ms: [10, 80]
  timing: spread
  show_seconds: 60
faults:
  - {at_s: 21.4, do: crash, target: s1}
