# The reference show through a wide headset, on heads that roll by up to 45 degrees each way.
name: rolled-headset
seed: 1001
duration_s: 60
headset: {width_deg: 110, height_deg: 96, roll_deg: 45, sway_s: 8}
generate:
  viewers: 200
