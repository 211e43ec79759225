"""Finds the Python programs that a file of the job's may start, by the words in its strings.

subprocess.run([sys.executable, HERE / "tools" / "prepare.py"])
os.system("python -m tools.prepare")
"""

import ast
import contextlib
import functools
import itertools
import os
import re

_STARTS_PROGRAMS = re.compile(rb"subprocess|os\.system|os\.popen")
_MOST_FOLDERS = 3


@functools.lru_cache(maxsize=4096)
def programs_named_in(text: bytes) -> tuple[frozenset[str], frozenset[str]]:
    """Returns what may be the paths of scripts, and what may be the names of modules."""
    words: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):
        nodes = ast.walk(ast.parse(text)) if _STARTS_PROGRAMS.search(text) else ()
        constants = (each for each in nodes if isinstance(each, ast.Constant))
        strings = sorted((each.lineno, each.col_offset, each.value) for each in constants if type(each.value) is str)
        words = re.findall(r"[-\w./]+", " ".join(value for _, _, value in strings))
    ends = (number + 1 for number, word in enumerate(words) if word.endswith(".py"))
    paths = (os.path.join(*words[max(end - 1 - more, 0) : end]) for end in ends for more in range(_MOST_FOLDERS))
    modules = (word for before, word in itertools.pairwise(words) if before in ("-m", "import", "from"))
    return frozenset(paths), frozenset(name for name in modules if all(map(str.isidentifier, name.split("."))))
