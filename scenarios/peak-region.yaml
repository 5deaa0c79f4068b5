# One region of peak.yaml, in which one site crashes. It is for true speed, so its caches are over
# 256 MB: an edge with less, on so thin a link, would get the slow JVM of a small site.
name: peak-region
seed: 4401
duration_s: 35
byte_scale: 0.05
routed: true
bucket_servers: 1
cache: {memory_mb: 260, disk_mb: 2000000, warm: true}
generate:
  viewers: 5000
  sites: 15
  regions: 1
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
  - {at_s: 17, do: crash, target: s5}
  - {at_s: 17, do: crash, target: registrar1}
  - {at_s: 17, do: crash, target: traces2}
  - {at_s: 17, do: crash, target: origin1}
  - {at_s: 21, do: pause, target: s3, for_s: 1}
  - {at_s: 21, do: pause, target: s7, for_s: 5}
  - {at_s: 22, do: isolate, target: s10, for_s: 6, from: viewers, direction: out}
  - {at_s: 22, do: isolate, target: s12, for_s: 6, from: all}
  - {at_s: 22, do: isolate, target: s14, for_s: 6, from: cluster}
  - {at_s: 26, do: restart, target: registrar1}
  - {at_s: 26, do: restart, target: traces2}
  - {at_s: 26, do: restart, target: origin1}
  - {at_s: 26, do: restart, target: s5}
