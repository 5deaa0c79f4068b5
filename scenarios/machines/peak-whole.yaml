# peak.yaml at real size, for a machine of 8 cores at each site. Viewers are neither routed nor steered,
# so a crowd on its site's machine puts no bytes on the machines' network until it fails over.
# Those who watch on demand buy their tickets as they join, and the sites have mirrored every base layer.
name: peak-whole
seed: 4401
duration_s: 35
steering: 'off'
ticket_us: 100
bucket_servers: 2
registrar_groups: 2
trace_groups: 2
cache: {memory_mb: 2048, disk_mb: 30000000, warm: true, mirrored: true}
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
