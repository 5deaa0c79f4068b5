# The tenth-size region loses its fullest site.
name: home-crash
seed: 3001
duration_s: 45
generate:
  site_viewers: [200, 70, 33, 20, 14]
  site_link_mbps: [1000]
  detour_ms: 15
  timing: spread
faults:
  - {at_s: 11, do: crash, target: s1}
  - {at_s: 20, do: restart, target: s1}
