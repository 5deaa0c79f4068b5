# A city's audience on one edge, within a limit of 20,000 open files. Tiles have a fifth of their
# size. The crowd needs more than the 18 cores that a machine of 32 leaves it.
#   lumen run scenarios/city-site.yaml --network kernel --out out/city-site
name: city-site
seed: 9504
duration_s: 40
byte_scale: 0.2
generate:
  viewers: 19500
  shows: 3
  timing: spread
  show_seconds: 60
  join_over_s: 10
  site_cores: [14]
