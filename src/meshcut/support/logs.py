"""Shows Meshcut's diagnostics, which every module writes with `logging.getLogger(__name__)`.

The level is kept in an environment variable, so the processes that a command starts (coordinator, agents, workers,
compilers) inherit it. Importing `meshcut` applies it.
"""

import logging
import os

# It shows what the compiler and the processes decide; its cost was not measured. It is off because that buries the
# progress lines. Turn it on, or give -v, to look into a slow plan or a fault (journal/switches.md).
LEVEL_VARIABLE = "MESHCUT_LOG_LEVEL"

_handler = logging.StreamHandler()
_handler.setFormatter(logging.Formatter("%(asctime)s.%(msecs)03d %(process)d %(name)s: %(message)s", "%H:%M:%S"))


def show_logs(level: str = "DEBUG") -> None:
    """Sends records of this level and above to standard error, here and in every process started from now on."""
    os.environ[LEVEL_VARIABLE] = level
    logger = logging.getLogger("meshcut")
    logger.setLevel(level)
    logger.addHandler(_handler)
    logger.propagate = False  # A job that configures the root logger would otherwise print each record twice.


def show_logs_if_asked() -> None:
    """Applies the level in the environment, if there is one."""
    if (level := os.environ.get(LEVEL_VARIABLE, "").upper()) in logging.getLevelNamesMapping():
        show_logs(level)
