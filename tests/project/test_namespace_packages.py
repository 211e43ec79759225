"""A package without `__init__.py` looks for its folders again whenever `sys.path` changes."""

import subprocess
import sys

PROGRAM = """
import sys
import outer.inner
from meshcut.project.command import copied

with copied("job.py"):
    sys.path.insert(0, "/nonexistent")
    import outer.inner.first
import outer.inner.second
print(outer.inner.second.__file__)
"""


def test_a_namespace_package_leaves_the_copy_with_its_process(tmp_path):
    (folder := tmp_path / "outer" / "inner").mkdir(parents=True)
    for file in tmp_path / "job.py", folder / "first.py", folder / "second.py":
        file.touch()
    printed = subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=tmp_path, text=True)
    assert printed.strip() == str(folder / "second.py")
