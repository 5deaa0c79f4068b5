# A full site's 2,000 viewers join within 2 s, at an edge with two cores and an empty cache.
name: cold-join
seed: 1001
duration_s: 12
generate:
  viewers: 2000
  site_cores: [2]
  join_over_s: 2
  timing: spread
  show_seconds: 30
