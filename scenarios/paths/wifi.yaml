# Wi-Fi of 10 to 100 Mbps, which drops every packet for 100 to 600 ms about every 10 s.
name: wifi
seed: 1001
duration_s: 60
generate:
  viewers: 200
  rtt_ms: [40]
  link_mbps: [10, 100]
  wifi: true
