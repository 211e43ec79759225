"""Has a Python that a job has started use the project's copy too. Its folder is on PYTHONPATH while the job runs."""

import contextlib
import os
import sys

sys.path[:] = [entry for entry in sys.path if entry != os.path.dirname(__file__)]
with contextlib.suppress(ImportError):  # A Python that lacks Meshcut is a program like any other.
    from meshcut.project import entering

    entering.enter_as_started()

_this_module = sys.modules.pop(__name__)
try:
    __import__(__name__)  # The user's own, which this one hides.
except ModuleNotFoundError:
    sys.modules[__name__] = _this_module
