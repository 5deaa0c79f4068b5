# A first showing at a full site, whose fireworks are of every kind but the reference show's.
# Nothing is tuned on this seed.
name: unfamiliar-heads
seed: 1004
duration_s: 60
generate:
  viewers: 200
  firework_kinds: [seam, zenith, back_to_back, split, place]
  history: 0
