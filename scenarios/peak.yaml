# The peak: 40,000 viewers on 120 uneven sites of 10 Gbps, behind a bucket. Half come to a premiere
# that no site holds. Half are scattered over 100 two-hour shows, of which each site holds those that
# its own viewers want. Once all are in, a region, a member of each group and an origin crash together.
# Other sites then pause or are cut off.
name: peak
seed: 4401
duration_s: 35
byte_scale: 0.05
routed: true
bucket_servers: 1
registrar_groups: 2
trace_groups: 2
cache: {memory_mb: 96, disk_mb: 2000000, warm: true}
generate:
  viewers: 40000
  sites: 120
  regions: 8
  fill_mbps: 20000
  shows: 100
  show_seconds: 7200
  timing: scattered
  premiere: {share: 0.5, at_s: 12}
  history: 0
  join_over_s: 12
  rtt_ms: [10, 60]
  detour_ms: 5
faults:
  - {at_s: 17, do: crash, target: r3}
  - {at_s: 17, do: crash, target: registrar1}
  - {at_s: 17, do: crash, target: registrar5}
  - {at_s: 17, do: crash, target: traces2}
  - {at_s: 17, do: crash, target: traces6}
  - {at_s: 17, do: crash, target: origin1}
  - {at_s: 21, do: pause, target: s12, for_s: 1}
  - {at_s: 21, do: pause, target: s50, for_s: 5}
  - {at_s: 22, do: isolate, target: s20, for_s: 6, from: viewers, direction: out}
  - {at_s: 22, do: isolate, target: s70, for_s: 6, from: all}
  - {at_s: 22, do: isolate, target: s108, for_s: 6, from: cluster}
  - {at_s: 26, do: restart, target: registrar1}
  - {at_s: 26, do: restart, target: traces2}
  - {at_s: 26, do: restart, target: origin1}
  - {at_s: 26, do: restart, target: s38}
