# The crowd of full-site.yaml, at a site of four machines behind the same link.
name: four-machines
seed: 7301
duration_s: 30
generate:
  viewers: 2000
  timing: spread
  show_seconds: 60
  site_edges: 4
