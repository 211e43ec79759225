"""Checks on the source as a whole: what it imports, and how it starts other Pythons."""

import ast
import re
import sys
import tomllib
from collections import defaultdict
from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from packaging.version import Version

ROOT = Path(__file__).parent.parent
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
PUBLISHED_REQUIREMENTS = ROOT / "benchmarks/published/requirements.txt"


def nodes_in(*folders):
    for path in (path for folder in folders for path in (ROOT / folder).rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_text())):
            yield path.relative_to(ROOT), node


def modules_used(node):
    """Returns the modules that a node imports, or whose version it asks for."""
    match node:
        case ast.Import(names):
            return [alias.name for alias in names]
        case ast.ImportFrom(module, _, 0):
            return [module]
        case ast.Call(ast.Attribute(ast.Name("metadata"), "version"), [ast.Constant(str(name))]):
            return [name]
    return []


def undeclared(folders, requirements):
    """Returns each third-party module that is used in the folders, with the files that use it, unless required."""
    declared = {canonicalize_name(Requirement(requirement).name) for requirement in requirements}
    providers = metadata.packages_distributions()
    own = {"meshcut", *folders, *(path.stem for folder in folders for path in (ROOT / folder).rglob("*"))}
    if folders == ["src"]:
        own = {"meshcut"}  # The package has modules named after libraries, but imports its own by their full names.
    users = defaultdict(set)
    for path, node in nodes_in(*folders):
        for name in modules_used(node):
            users[name.partition(".")[0]].add(path)
    return {
        module: paths
        for module, paths in users.items()
        if module not in sys.stdlib_module_names and module not in own
        if not declared & set(map(canonicalize_name, providers.get(module, [module])))
    }


def extras(*left_out):
    return [each for name, group in PROJECT["optional-dependencies"].items() if name not in left_out for each in group]


def test_everything_that_the_package_imports_is_declared():
    assert undeclared(["src"], PROJECT["dependencies"] + extras("dev")) == {}


def test_everything_that_the_tests_and_tools_import_is_declared():
    missing = undeclared(["tests", "checker", "examples", "benchmarks"], PROJECT["dependencies"] + extras())
    # The published models' libraries have an environment of their own, and nothing else may need them.
    published = {canonicalize_name(name) for name in re.findall(r"([\w-]+)==", PUBLISHED_REQUIREMENTS.read_text())}
    for module, paths in missing.items():
        assert canonicalize_name(module) in published, f"{module} is imported by {paths}"
        assert {path.parent for path in paths} == {PUBLISHED_REQUIREMENTS.parent.relative_to(ROOT)}


def test_no_child_python_imports_from_the_current_directory():
    """Without -P, `python -m` and `python -c` put the current directory first on the module path."""
    commands = {}
    for path, node in nodes_in("src"):
        if isinstance(node, ast.List | ast.Tuple | ast.Call):
            words = " ".join(map(ast.unparse, node.args if isinstance(node, ast.Call) else node.elts))
            if found := re.search(r"(?:^| )sys\.executable (\S+)", words):
                commands[f"{path}:{node.lineno}"] = found[1]
    assert len(commands) >= 3
    # The command starts itself again as the user has typed it, with the module path that it has already.
    (again,) = (place for place, flag in commands.items() if flag == "*sys.orig_argv[1:]")
    assert again.startswith("src/meshcut/cli/__init__.py:") and commands.pop(again)
    assert {place: flag for place, flag in commands.items() if flag not in ("'-P'", "'-I'")} == {}


def test_each_library_has_a_lower_bound_that_the_tests_run_on():
    pins = (Requirement(line) for line in (ROOT / "constraints-lowest.txt").read_text().splitlines() if "==" in line)
    lowest = {canonicalize_name(pin.name): Version(next(iter(pin.specifier)).version) for pin in pins}
    for each in map(Requirement, PROJECT["dependencies"] + extras("cuda", "tpu", "dev", "dev-torch", "dev-float8")):
        bounds = [Version(part.version) for part in each.specifier if part.operator in (">=", "==")]
        assert each.marker or bounds == [lowest.get(canonicalize_name(each.name))], each
