"""Runs the sweep of JAX's primitive harnesses: `python -m tests.harnesses --help`."""

from tests.harnesses.sweep import main

if __name__ == "__main__":
    raise SystemExit(main())
