# The reference region with a tenth of the viewers and of each link.
name: region-tenth
seed: 3001
duration_s: 60
generate:
  site_viewers: [200, 70, 33, 20, 14]
  site_link_mbps: [1000]
  detour_ms: 15
  timing: spread
