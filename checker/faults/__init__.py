"""The faults. Between two healthy states only one site loses its disks for good, so every promise must hold."""
