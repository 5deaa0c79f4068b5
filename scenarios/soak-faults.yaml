# An hour of churn and faults in one region. About 450 viewers are there at a time, caches evict
# throughout, and something fails every 200 s. One node of each kind never does, so that a leak can show.
# It is at real size, so a film can be played: add 'video: FILM' to 'generate'.
name: soak-faults
seed: 4404
duration_s: 3600
routed: true
cache: {memory_mb: 300, disk_mb: 600}
generate:
  site_viewers: [4500, 3000, 2400, 1950, 1650]
  site_link_mbps: [750]
  regions: 1
  fill_mbps: 2000
  shows: 4
  show_seconds: 120
  timing: scattered
  history: 0
  join_over_s: 3580
  rtt_ms: [10, 60]
  detour_ms: 5
faults:
  - {at_s: 240, do: crash, target: s2}
  - {at_s: 260, do: restart, target: s2}
  - {at_s: 440, do: crash, target: registrar1}
  - {at_s: 460, do: restart, target: registrar1}
  - {at_s: 640, do: pause, target: s3, for_s: 5}
  - {at_s: 840, do: crash, target: origin1}
  - {at_s: 860, do: restart, target: origin1}
  - {at_s: 1040, do: isolate, target: s4, for_s: 6, from: cluster}
  - {at_s: 1240, do: crash, target: traces2}
  - {at_s: 1260, do: restart, target: traces2}
  - {at_s: 1440, do: noisy_host, target: s5, for_s: 60, share: 0.1}
  - {at_s: 1640, do: crash, target: s3}
  - {at_s: 1660, do: wipe, target: s3}
  - {at_s: 1840, do: crash, target: s2}
  - {at_s: 1860, do: restart, target: s2}
  - {at_s: 2040, do: crash, target: registrar1}
  - {at_s: 2060, do: restart, target: registrar1}
  - {at_s: 2240, do: pause, target: s3, for_s: 5}
  - {at_s: 2440, do: crash, target: origin1}
  - {at_s: 2460, do: restart, target: origin1}
  - {at_s: 2640, do: isolate, target: s4, for_s: 6, from: cluster}
  - {at_s: 2840, do: crash, target: traces2}
  - {at_s: 2860, do: restart, target: traces2}
  - {at_s: 3040, do: noisy_host, target: s5, for_s: 60, share: 0.1}
  - {at_s: 3240, do: crash, target: s3}
  - {at_s: 3260, do: wipe, target: s3}
