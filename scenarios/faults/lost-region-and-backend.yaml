# One of three regions is lost with all that 'lumen init --regions' would put there: its sites, an
# origin, and one member of every group of registrars and of trace stores.
name: lost-region-and-backend
seed: 3307
duration_s: 40
byte_scale: 0.02
registrar_groups: 2
trace_groups: 2
generate:
  site_viewers: [40, 20, 30, 15, 25, 20]
  regions: 3
  site_link_mbps: [500]
  timing: spread
  rtt_ms: [10, 60]
faults:
  - {at_s: 12, do: crash, target: r1}
  - {at_s: 12, do: crash, target: origin1}
  - {at_s: 12, do: crash, target: registrar1}
  - {at_s: 12, do: crash, target: registrar4}
  - {at_s: 12, do: crash, target: traces1}
  - {at_s: 12, do: crash, target: traces4}
