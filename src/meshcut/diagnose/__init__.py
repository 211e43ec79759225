"""Tries out a machine or a cluster: whether it can train, and how fast its links and devices are."""
