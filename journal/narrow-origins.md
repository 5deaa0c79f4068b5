# Narrow origins
