# Versions of a title
