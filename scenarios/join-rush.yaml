# The next target's first seconds, for 'lumen simulate' only: 200,000 viewers buy a ticket, are
# routed and start, at 17,000 a second. It needs the heap of next-target.yaml.
name: join-rush
seed: 5120
duration_s: 14.5
routed: true
ticket_us: 100
registrar_groups: 4
trace_groups: 6
origin_rtt_ms: 50
cache: {memory_mb: 2048, disk_mb: 140000000, warm: true}
generate:
  viewers: 200000
  sites: 240
  regions: 4
  site_cores: [32]
  site_skew: 0.818
  largest_links_mbps:
    [100000, 100000, 100000, 40000, 40000, 40000, 40000, 25000, 25000, 25000, 25000, 25000,
     25000, 25000, 25000, 25000, 25000, 25000, 25000, 25000, 25000, 25000, 25000, 25000]
  shows: 1000
  show_seconds: 7200
  timing: scattered
  history: 0
  join_over_s: 11.7
  slow_share: 0.2
  rtt_ms: [10, 60]
  detour_ms: 1
