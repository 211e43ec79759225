"""Has another Python program, which the job has started, import and run the frozen texts.

That program gets this file as its `sitecustomize`, in an archive on its PYTHONPATH that also holds the texts (see
served.py). It may be an older Python, and need not have Meshcut.
"""

import marshal
import os
import sys
from importlib.machinery import SourceFileLoader

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Mapping
    from typing import Any

TEXTS_FILE = "texts"


def load_source_from(text_of: "Callable[[str], bytes | None]") -> None:
    """Has every loader of source ask `text_of` for a path's text, and read the disk only if it has none."""
    read, stat = SourceFileLoader.get_data, SourceFileLoader.path_stats

    def get_data(loader: SourceFileLoader, path: str) -> bytes:
        text = text_of(os.fspath(path))
        return read(loader, path) if text is None else text

    def path_stats(loader: SourceFileLoader, path: str) -> "Mapping[str, Any]":
        if text_of(os.fspath(path)) is not None:
            raise OSError  # Python then neither reads nor writes cached bytecode, which stands for the disk's text.
        return stat(loader, path)

    SourceFileLoader.get_data, SourceFileLoader.path_stats = get_data, path_stats  # type: ignore[method-assign,assignment]


def _serve(texts: "dict[str, bytes]") -> None:
    def run_frozen_script(event: str, arguments: "tuple[Any, ...]") -> None:
        if event == "cpython.run_file" and os.path.realpath(arguments[0]) in texts:
            main = vars(sys.modules["__main__"])
            main.update(__file__=arguments[0], __cached__=None, __loader__=SourceFileLoader("__main__", arguments[0]))
            exec(main["__loader__"].get_code("__main__"), main)
            sys.exit()

    load_source_from(lambda path: texts.get(os.path.realpath(path)))
    if hasattr(sys, "addaudithook") and os.path.realpath(sys.argv[0]) in texts:
        sys.addaudithook(run_frozen_script)


def _start(archive: str) -> None:
    """Serves the archive's texts, and then runs the `sitecustomize` that this one has hidden, if there is one."""
    own = sys.modules.pop(__name__)
    _serve(marshal.loads(vars(own)["__loader__"].get_data(os.path.join(archive, TEXTS_FILE))))
    sys.path.remove(archive)
    try:
        __import__(__name__)
    except ImportError as error:
        if error.name != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, own)


if __name__ == "sitecustomize":
    _start(os.path.dirname(__file__))
