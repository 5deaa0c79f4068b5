"""Stand-ins for separate machines: each has its own network, disk and clocks. Needs root."""
