"""Meshcut runs a single-device JAX training step across many machines."""
