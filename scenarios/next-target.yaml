# The next target, for 'lumen simulate' only: 200,000 viewers join 240 uneven sites at 17,000 a second,
# and are scattered over 1,000 two-hour shows. The largest site has 20,000 on 100 Gbps. A fifth have
# links under 10 Mbps, and a quarter lose their region. The origins have 20 Mbps for each site.
# Each site holds what its own viewers want, every base layer, and the tiles that it keeps for the fleet.
#   LUMEN_JAVA_OPTS='-Xmx48g -XX:ObjectAlignmentInBytes=16 -XX:+UseParallelGC' \
#     lumen simulate scenarios/next-target.yaml --no-check --out out/next-target
name: next-target
seed: 4413
duration_s: 20
routed: true
registrar_groups: 4
trace_groups: 6
origin_rtt_ms: 50
origin_mbps: 2400
cache: {memory_mb: 2048, disk_mb: 140000000, warm: true, mirrored: true, kept: true}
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
faults:
  - {at_s: 14, do: crash, target: r2}
