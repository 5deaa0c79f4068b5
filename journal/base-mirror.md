# The mirror of base layers
