"""Finds the Python state that a PyTorch step can reach, and takes and restores snapshots of it."""
