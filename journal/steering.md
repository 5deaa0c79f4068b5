# Steering between sites
