# The tenth-size region loses its site with the most guests.
name: host-crash
seed: 3001
duration_s: 45
generate:
  site_viewers: [200, 70, 33, 20, 14]
  site_link_mbps: [1000]
  detour_ms: 15
  timing: spread
faults:
  - {at_s: 11, do: crash, target: s5}
  - {at_s: 20, do: restart, target: s5}
