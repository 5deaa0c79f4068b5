# 700 viewers fill a 10 Gbps link, which takes an edge two cores. This one has one.
name: half-the-cpu
seed: 1001
duration_s: 30
generate: {viewers: 700, site_link_mbps: [10000], site_cores: [1], join_over_s: 8, show_seconds: 60}
