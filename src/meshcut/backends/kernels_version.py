"""Numbers Meshcut's own arithmetic. Every platform records the number in a run's numerics."""

KERNELS_VERSION = "8"
"""Raise this with any change to the passes, the rules, the rewrites, the kernels or XLA's options that changes bits.

A run from before is then resumed only with `--allow-change numerics`. tests/backends/test_cpu_golden_digests.py fails
if the kernels' results change while this does not.
"""
ACCELERATOR_KERNELS_VERSION = f"{KERNELS_VERSION}.1"
"""Raise its last part for a change that leaves the bits on CPUs as they are."""
