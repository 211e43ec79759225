"""Hashes what a job's source and settings say, to tell an edited job from one that has only been started again.

No analysis can tell which edits reach `batch`, so all count but those to comments, docstrings and layout. The hash
refuses nothing by itself. It only decides whether a resume makes the earlier batches again (see launch/data_check.py).
"""

import ast
import contextlib
import os
import struct
import sys
import threading
import time
import traceback
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from types import ModuleType

import xxhash

from meshcut.garbage import without_garbage_collection
from meshcut.runtime.input.job_code import JobCode, SourceFile, text_of_module
from meshcut.runtime.os.processes import process_age_s

_texts_at_first_call: dict[str, list[bytes]] = {}


def hash_syntax(texts: Sequence[bytes], scripts: Sequence[bytes], settings: Mapping[str, object]) -> int:
    """Returns the hash of a job's modules, the other files of code that it has opened, and its settings.

    A setting that is an absolute path does not count, since each node may have its copy of the data elsewhere.
    """
    reads_docstrings = any(b"__doc__" in text or b"getdoc" in text for text in (*texts, *scripts))
    modules = [_hash_tree(text, reads_docstrings) for text in texts]
    others = {_hash_tree(text, reads_docstrings) for text in scripts} - set(modules)  # A job may back up its source.
    values = sorted((name, None if os.path.isabs(str(value)) else value) for name, value in settings.items())
    return xxhash.xxh3_64_intdigest(ascii((modules, sorted(others), values)).encode())


def texts_of_main_script() -> list[bytes]:
    """Returns the source of the script that made a `meshcut.Job`, and of its modules. A notebook has none.

    If that has been edited since an earlier call, the process may be running either text, so it returns both.
    If it was edited before the first, an empty text stands for the one that ran.
    """
    path, name = _main_script()
    with contextlib.suppress(OSError):
        if path:
            texts = JobCode(SourceFile.read(Path(path).resolve()), {}).reachable_texts(name)
            if path not in _texts_at_first_call:
                _texts_at_first_call[path] = [b""] if _edited_since_they_ran().intersection(texts) else texts
            first = _texts_at_first_call[path]
            return texts if texts == first else first + texts
    return []


def modules_named_by_main_script() -> set[str]:
    """Returns the names of the modules that `texts_of_main_script` covers."""
    path, name = _main_script()
    with contextlib.suppress(OSError):
        if path:
            return JobCode(SourceFile.read(Path(path).resolve()), {}).named_modules(name)
    return set()


def _main_script() -> tuple[str | None, str]:
    """Returns the script's file, and its name if it is in a package."""
    main = sys.modules.get("__main__")
    return getattr(main, "__file__", None), getattr(getattr(main, "__spec__", None), "name", "")


def modules_beside_main_script() -> dict[str, bytes]:
    """Returns by name the texts of the modules that the script has imported from its folder, however it named them."""
    if not (script := _main_script()[0]):
        return {}
    modules = {name: each for name, each in list(sys.modules.items()) if type(each) is ModuleType}
    folders = tuple(os.path.join(os.path.dirname(each(script)), "") for each in (os.path.abspath, os.path.realpath))
    beside = (name for name, each in modules.items() if str(vars(each).get("__file__")).startswith(folders))
    return {name: text for name in beside if (text := text_of_module(name)) is not None}


def _edited_since_they_ran() -> set[bytes]:
    """Returns the present texts of the modules that are known to have run another.

    A file's time alone does not show that, since a script may generate a module and then import it.
    """
    started_at, edited = time.time() - process_age_s(), set()
    for name, module in list(sys.modules.items()):
        if type(module) is not ModuleType or not str(path := vars(module).get("__file__")).endswith(".py"):
            continue
        with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError, struct.error):
            if (status := (file := Path(str(path))).stat()).st_ctime <= started_at:
                continue
            if _runs_other_code(module, file) if name == "__main__" else _has_stale_bytecode(module, status):
                edited.add(file.read_bytes())
    return edited


def _runs_other_code(main: ModuleType, file: Path) -> bool:
    """Compares a script with the code that the main thread is still running."""
    frames = traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    running = [frame.f_code for frame, _ in frames if frame.f_globals is vars(main)]
    if not running or (running[-1].co_name, Path(running[-1].co_filename)) != ("<module>", file):
        return False
    with warnings.catch_warnings(action="ignore"):
        return running[-1] != compile(file.read_bytes(), file, "exec", dont_inherit=True)


def _has_stale_bytecode(module: ModuleType, source: os.stat_result) -> bool:
    """Compares a module's file with the time and the size that importing it has recorded (PEP 552)."""
    if sys.dont_write_bytecode or not (cached := getattr(vars(module).get("__spec__"), "cached", None)):
        return False
    with open(cached, "rb") as file:
        flags, *recorded = struct.unpack("<4xIII", file.read(16))
    return not flags and recorded != [int(source.st_mtime) % 2**32, source.st_size % 2**32]


@without_garbage_collection()
def _hash_tree(text: bytes, with_docstrings: bool) -> int:
    try:
        with warnings.catch_warnings(action="ignore"):  # Running the file has given them already.
            tree = ast.parse(text)
        for node in () if with_docstrings else ast.walk(tree):
            if isinstance(node, ast.Module | ast.ClassDef | ast.FunctionDef) and ast.get_docstring(node) is not None:
                del node.body[0]
        text = ast.dump(tree).encode()
    except (SyntaxError, ValueError, RecursionError):  # Then every byte counts.
        pass
    return xxhash.xxh3_64_intdigest(text)
