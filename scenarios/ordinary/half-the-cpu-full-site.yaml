# A full site on one core, where its base layer alone takes over half.
name: half-the-cpu-full-site
seed: 1001
duration_s: 30
generate: {viewers: 2000, site_cores: [1], join_over_s: 10, show_seconds: 60}
