"""Hashes what a job's source and settings say, to tell an edited job from one that has only been started again.

No analysis can tell which edits reach `batch`, so all count but those to comments, docstrings and layout. The hash
refuses nothing by itself. It only decides whether a resume makes the earlier batches again (see launch/data_check.py).
"""

import ast
import contextlib
import os
import sys
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path

import xxhash

from meshcut.garbage import without_garbage_collection
from meshcut.runtime.input.job_code import JobCode, SourceFile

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
    """
    main = sys.modules.get("__main__")
    with contextlib.suppress(OSError):
        if path := getattr(main, "__file__", None):
            name = getattr(getattr(main, "__spec__", None), "name", "")
            texts = JobCode(SourceFile.read(Path(path).resolve()), {}).reachable_texts(name)
            first = _texts_at_first_call.setdefault(path, texts)
            return texts if texts == first else first + texts
    return []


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
