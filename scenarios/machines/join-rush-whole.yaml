# join-rush-tenth.yaml ten times over: 200,000 viewers buy a ticket, are routed and start, at 17,000 a
# second. It is for a machine of 8 cores at each site, and as many again for the crowds.
name: join-rush-whole
seed: 5120
duration_s: 15
byte_scale: 0.01
routed: true
ticket_us: 100
registrar_groups: 2
trace_groups: 2
cache: {warm: true, memory_mb: 512}
generate:
  viewers: 200000
  sites: 60
  regions: 4
  site_link_mbps: [25000]
  shows: 10
  show_seconds: 20
  timing: spread
  history: 0
  join_over_s: 11.7
  watch_s: 3
  rtt_ms: [10, 60]
