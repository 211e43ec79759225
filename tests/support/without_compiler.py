"""Runs a `python -m meshcut.cli ...` command line with a fake in place of the accelerators' compilers.

Those take 2 GB to install, and tests/accelerators covers them. Only the command's own process certifies memory, so its
workers are the real ones.
"""

import sys

from meshcut.backends.accelerator import compiler
from meshcut.cli import main

PREFIX = (sys.executable, __file__)

if __name__ == "__main__":
    compiler.compiler_version = lambda target: "none 0"
    compiler.compile_module = lambda *_, **__: compiler.Report(device_bytes=1 << 20)
    sys.argv = sys.argv[3:]
    main()
