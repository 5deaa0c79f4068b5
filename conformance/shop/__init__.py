"""What a shop sells and takes back, checked on real processes while they fail."""
