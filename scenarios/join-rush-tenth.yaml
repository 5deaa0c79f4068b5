# A tenth of join-rush.yaml, for real processes on 32 cores: 20,000 viewers buy a ticket, are routed
# and start, at 1,700 a second. Each leaves 1 s after its first picture, or the crowd would not fit.
name: join-rush-tenth
seed: 5120
duration_s: 15
byte_scale: 0.01
routed: true
ticket_us: 100
cache: {warm: true, memory_mb: 512}
generate:
  viewers: 20000
  sites: 6
  site_link_mbps: [25000]
  shows: 10
  show_seconds: 20
  timing: spread
  history: 0
  join_over_s: 11.7
  watch_s: 3
  rtt_ms: [10, 60]
