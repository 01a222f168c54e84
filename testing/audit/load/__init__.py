"""The clients that run during the faults, and check each answer as it arrives."""
