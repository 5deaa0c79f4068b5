# The cluster that nodes.yaml runs. Each node's id is the name of its pod.
keys: /run/lumen-keys
data: /var/lib/lumen
shows: /var/lib/lumen/shows

origins:
  - {id: origin-0, address: "origin-0.lumen:7100", listen: "0.0.0.0:7100"}
  - {id: origin-1, address: "origin-1.lumen:7100", listen: "0.0.0.0:7100"}
registrar_groups:
  - members:
      - {id: registrar-0, address: "registrar-0.lumen:7100", listen: "0.0.0.0:7100"}
      - {id: registrar-1, address: "registrar-1.lumen:7100", listen: "0.0.0.0:7100"}
      - {id: registrar-2, address: "registrar-2.lumen:7100", listen: "0.0.0.0:7100"}
trace_groups:
  - members:
      - {id: traces-0, address: "traces-0.lumen:7100", listen: "0.0.0.0:7100"}
      - {id: traces-1, address: "traces-1.lumen:7100", listen: "0.0.0.0:7100"}
      - {id: traces-2, address: "traces-2.lumen:7100", listen: "0.0.0.0:7100"}
sites:
  - id: edge-0
    address: "edge-0.lumen:7100"
    listen: "0.0.0.0:7100"
    viewer_address: "edge-0.example.net:8443"
    viewer_listen: "0.0.0.0:8443"
    link_mbps: 10000
    neighbors: [edge-1]
  - id: edge-1
    address: "edge-1.lumen:7100"
    listen: "0.0.0.0:7100"
    viewer_address: "edge-1.example.net:8443"
    viewer_listen: "0.0.0.0:8443"
    link_mbps: 10000
    neighbors: [edge-0]
