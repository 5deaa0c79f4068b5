# Every node is restarted in turn, in the order of the manual's upgrade, while viewers play and upload.
# With `lumen run --upgrade-from OLD.jar`, each begins on that build and comes back on this one,
# and `lumen upgrade finish` runs once the last is ready.
name: rolling-upgrade
seed: 1001
duration_s: 125
byte_scale: 0.1
generate:
  site_viewers: [200, 200, 200]
  rtt_ms: [10, 80]
  site_link_mbps: [2000]
  timing: spread
  show_seconds: 180
faults:
  - {at_s: 8, do: restart, target: registrar1, graceful: true}
  - {at_s: 14, do: restart, target: registrar2, graceful: true}
  - {at_s: 20, do: restart, target: registrar3, graceful: true}

  - {at_s: 26, do: restart, target: traces1, graceful: true}
  - {at_s: 32, do: restart, target: traces2, graceful: true}
  - {at_s: 38, do: restart, target: traces3, graceful: true}

  - {at_s: 44, do: restart, target: s1, graceful: true}
  - {at_s: 60, do: restart, target: s2, graceful: true}
  - {at_s: 76, do: restart, target: s3, graceful: true}

  - {at_s: 92, do: restart, target: origin1, graceful: true}
  - {at_s: 98, do: restart, target: origin2, graceful: true}
