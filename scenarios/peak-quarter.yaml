# A quarter of peak.yaml. Its regions are a quarter as large, so an eighth of the sites still crash.
name: peak-quarter
seed: 4401
duration_s: 35
byte_scale: 0.05
routed: true
bucket_servers: 1
cache: {memory_mb: 96, disk_mb: 2000000, warm: true}
generate:
  viewers: 10000
  sites: 30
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
  - {at_s: 17, do: crash, target: traces2}
  - {at_s: 17, do: crash, target: origin1}
  - {at_s: 21, do: pause, target: s4, for_s: 1}
  - {at_s: 21, do: pause, target: s16, for_s: 5}
  - {at_s: 22, do: isolate, target: s20, for_s: 6, from: viewers, direction: out}
  - {at_s: 22, do: isolate, target: s24, for_s: 6, from: all}
  - {at_s: 22, do: isolate, target: s28, for_s: 6, from: cluster}
  - {at_s: 26, do: restart, target: registrar1}
  - {at_s: 26, do: restart, target: traces2}
  - {at_s: 26, do: restart, target: origin1}
  - {at_s: 26, do: restart, target: s10}
