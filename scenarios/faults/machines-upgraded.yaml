# The machines of a full site are drained and restarted in turn, as in an upgrade.
name: machines-upgraded
seed: 1001
duration_s: 50
byte_scale: 0.25
steering: off # so that only a fault moves a viewer
generate:
  site_viewers: [1000, 200]
  site_edges: [4, 1]
  site_link_mbps: [5000]
  rtt_ms: [10, 80]
  timing: spread
  show_seconds: 70
faults:
  - {at_s: 6, do: restart, target: s1-1, graceful: true}
  - {at_s: 17, do: restart, target: s1-2, graceful: true}
  - {at_s: 28, do: restart, target: s1-3, graceful: true}
  - {at_s: 39, do: restart, target: s1-4, graceful: true}
