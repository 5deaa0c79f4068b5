# The machines of a full site crash, pause and are cut off in turn. The first is the keeper of the link.
name: machines-lost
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
  - {at_s: 8, do: crash, target: s1-1}
  - {at_s: 14, do: rollback, target: s1-1}
  - {at_s: 21, do: pause, target: s1-2, for_s: 4}
  - {at_s: 30, do: isolate, target: s1-3, for_s: 5, from: cluster}
  - {at_s: 40, do: isolate, target: s1-4, for_s: 5, from: viewers}
