"""Turns a per-device program into executables with certified memory, and runs them in a worker."""
