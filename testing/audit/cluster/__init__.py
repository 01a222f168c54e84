"""A real deployment on loopback, with control over its processes, disks, clocks and network."""
