"""Which edits to a job count as edits, so that a resume makes its earlier batches again however long that takes."""

import ast
import gc
import importlib.util
import subprocess
import sys
import tracemalloc

import numpy as np
import pytest

from meshcut.job.opened_files import OpenedFiles, recording_files
from meshcut.runtime.input.batch_code import hash_batch_code
from meshcut.runtime.input.data_files import read_scripts
from meshcut.runtime.input.job_code import JobCode, SourceFile
from meshcut.runtime.input.job_syntax import hash_syntax

JOB = '''
import dataclasses, functools, typing, numpy as np
from meshcut.data import Examples, Rows

SKIPPED, SWITCH, SCRATCH = {101, 102}, np.array([103]), "/scratch/201"
OPTIONS, MIXTURE = {"language": "104", "log_every": 202}, {"web": 105, "books": 1}

class Phase(typing.NamedTuple):
    end: int = 106
    rate: int = 203

@dataclasses.dataclass(slots=True)
class Config:
    warmup: int = 107
    eval_every: int = 204

class Dataset:
    def __len__(self): return 8
    def __getitem__(self, index): return 108

class Loader:
    def __init__(self): self.config, self.phase, self.started = Config(), Phase(), 205
    def rows(self, n, limit): return self.late(n) if n > self.config.warmup + self.phase.end else limit
    @staticmethod
    def late(n): return 109
    def step(self): return 206

@functools.cache
def helper(n, factor=110):
    """207"""
    return [factor * 111 for each in MIXTURE.values()]

def build():
    rows, examples, offset, other = functools.partial(Loader().rows, limit=112), Examples(Dataset(), 2), 113, 208
    def batch(n):  # 209
        if n in SKIPPED or n > SWITCH[0]:
            return examples(n), OPTIONS["language"], SCRATCH, corpus
        return Rows((4,), "int32", lambda row: rows(n) + helper(n) + offset + 114)
    return batch
'''


def hash_of(text, corpus=None):
    exec(text, names := {"__name__": __name__, "corpus": corpus})
    return hash_batch_code(names["build"]())


def syntax_of(text, *scripts, **settings):
    return hash_syntax([text.encode()], [each.encode() for each in scripts], settings)


@pytest.mark.parametrize("number", [*range(101, 115), *range(201, 207), 208])
def test_any_edit_to_the_code_counts(number):
    edited = JOB.replace(str(number), "999")
    assert syntax_of(JOB) != syntax_of(edited) and syntax_of("", JOB) != syntax_of("", edited)


def test_comments_docstrings_and_layout_do_not():
    edited = "\n" + JOB.replace("207", "999").replace("209", "999").replace('"web": ', "\n'web':")
    assert syntax_of(JOB) == syntax_of(edited) and syntax_of("", JOB) == syntax_of("", edited)
    assert hash_of(JOB) == hash_of(edited)


def test_they_do_in_a_job_that_reads_docstrings_and_in_a_file_that_cannot_be_parsed():
    assert syntax_of("'a'\nprompt = __doc__") != syntax_of("'b'\nprompt = __doc__")
    assert syntax_of("( # a") != syntax_of("( # b")


def test_a_setting_counts_unless_it_is_a_path_and_a_backup_of_the_source_does_not():
    assert len({syntax_of(JOB), syntax_of(JOB, end="</a>"), syntax_of(JOB, end="</b>"), syntax_of(JOB, end="/a")}) == 4
    assert syntax_of(JOB, data="/scratch/1") == syntax_of(JOB, JOB, data="/scratch/2")


def test_a_library_counts_whether_or_not_the_caller_has_imported_it(tmp_path, monkeypatch):
    texts = {"job/job.py": b"import mixing", "mixing.py": b"import weights\ndef f(): import plots", "weights.py": b"1"}
    (tmp_path / "job").mkdir()
    for name, text in (texts | {"plots.py": b"2", "unused.py": b"3"}).items():
        (tmp_path / name).write_bytes(text)
    monkeypatch.syspath_prepend(tmp_path)
    job, modules = SourceFile.read(tmp_path / "job/job.py"), {x.stem: SourceFile.read(x) for x in tmp_path.glob("*.py")}
    in_a_notebook = JobCode(job, modules, imported_earlier=tuple(modules))
    assert JobCode(job, {}).reachable_texts() == in_a_notebook.reachable_texts() == list(texts.values())
    (tmp_path / "weights.py").write_text("4")
    assert (
        in_a_notebook.hash
        != JobCode(job, modules | {"weights": SourceFile.read(tmp_path / "weights.py")}, tuple(modules)).hash
    )


def test_a_module_that_is_run_by_its_path_counts_unless_the_job_has_generated_it(tmp_path, monkeypatch):
    (tmp_path / "config.py").write_text("1")
    with recording_files(OpenedFiles()) as opened:
        (tmp_path / "generated.py").write_text("2")
        for name in ("config", "generated"):
            spec = importlib.util.spec_from_file_location(name, tmp_path / f"{name}.py")
            monkeypatch.setitem(sys.modules, name, importlib.util.module_from_spec(spec))
            spec.loader.exec_module(sys.modules[name])
    assert [*read_scripts(opened, has_job_file=True).values()] == [b"1"]


SCRIPT = """
import pathlib, subprocess, sys
from meshcut.runtime.input.job_syntax import hash_syntax, texts_of_main_script

if "generate" in sys.argv:
    (file := pathlib.Path("package/config.py")).write_text(file.read_text())
from . import config

for action in sys.argv[1:]:
    if action == "edit":
        pathlib.Path(config.__file__).write_text("SKIPPED = {1}")
    elif action == "edit_script":
        (file := pathlib.Path(__file__)).write_text(file.read_text() + "SKIPPED = {1}")
    elif action == "import_elsewhere":
        subprocess.run([sys.executable, "-c", "import package.config"])
    elif action == "call":
        print(hash_syntax(texts_of_main_script(), [], {}))
"""


@pytest.fixture
def run_script(tmp_path, monkeypatch):
    """Runs a module of a package, which edits another or makes a call, and returns the hash at its last call."""
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    (tmp_path / "package").mkdir()
    for name, text in {"__init__": "", "script": SCRIPT, "config": "SKIPPED = {70}"}.items():
        (tmp_path / f"package/{name}.py").write_text(text)
    command = sys.executable, "-m", "package.script"
    return lambda *actions: subprocess.check_output([*command, *actions], cwd=tmp_path).split()[-1]


def test_a_scripts_relative_imports_count(run_script):
    assert run_script("call") == run_script("call", "call", "edit") != run_script("call")


READ_TOO_LATE = pytest.mark.xfail(strict=True, reason="Python keeps no text of a module (README, Known issues).")


@pytest.mark.parametrize(
    "actions", ["call edit", "edit", "edit_script", pytest.param("edit import_elsewhere", marks=READ_TOO_LATE)]
)
def test_a_script_that_is_edited_as_it_runs_does_not_pass_for_the_edited_one(run_script, actions):
    assert run_script(*actions.split(), "call") != run_script("call")


def test_a_script_that_generates_a_module_and_then_imports_it_is_not_taken_for_edited(run_script):
    assert run_script("call") == run_script("generate", "call")


def test_a_loader_reports_no_module_of_a_jax_checkout_since_a_resume_would_never_find_it(tmp_path, monkeypatch):
    (tmp_path / "lazy.py").touch()
    code, noted = JobCode(SourceFile.of("/job/job.py", b""), {"jax.frozen": SourceFile.of("frozen.py", b"")}), []
    monkeypatch.setattr(sys, "meta_path", list(sys.meta_path))
    code.install(lambda name, text: noted.append(name))
    assert all(sys.meta_path[0].find_spec(name, [str(tmp_path)]) for name in ("jax.frozen", "jax.lazy", "own.lazy"))
    assert noted == ["own.lazy"]


@pytest.mark.parametrize("number", [108, 109, 111, 114])
def test_in_a_notebook_an_edit_to_a_function_that_batch_can_reach_counts(number):
    assert hash_of(JOB) != hash_of(JOB.replace(str(number), "999"))


@pytest.mark.parametrize("number", range(201, 210))
def test_in_a_notebook_an_edit_that_batch_cannot_reach_does_not(number):
    assert hash_of(JOB) == hash_of("\n" + JOB.replace(str(number), "999"))


@pytest.mark.xfail(strict=True, reason="A value may differ each time that a notebook runs (README, Known issues).")
def test_in_a_notebook_an_edit_to_a_constant_counts():
    assert hash_of(JOB) != hash_of(JOB.replace("101", "999"))


def test_a_corpus_is_not_read_and_no_object_is_too_strange():
    class Proxy:
        def __getattribute__(self, name):
            raise RuntimeError(name)

    chain = []
    for _ in range(100_000):
        chain = [chain]
    documents = [[0] * 4000 for _ in range(100)]
    assert hash_of(JOB, documents) != hash_of(JOB.replace("109", "999"), documents)
    assert hash_of(JOB, [np.broadcast_to(0, 1 << 40), list(range(10**5)), Proxy(), chain, {"a": 10**5000}])


BASE = "class A:\n def f(self): return @\n"
PHASES = "def f(): return 1\ndef g(): return 2\n"
KIND = "class Kind(enum.Enum):\n A = 1\n B = 2\n"


@pytest.mark.parametrize(
    ("definitions", "read", "before", "after"),
    [
        ('mix = {"web": 1, "books": @}', '[w * (name == "web") + w for name, w in mix.items()]', "1", "2"),
        (BASE + "class B(A):\n def f(self): return super().f()\nb = B()", "b.f()", "1", "2"),
        ("class A:\n def __init__(self): self.x = @", "A().x", "1", "2"),
        ("class A(dict):\n __getattr__ = dict.get\na = A(skip=@)", "a.skip", "1", "2"),
        ("a = collections.defaultdict(int, {@: 1})", "a[n]", "1", "2"),
        ("skipped, repeated = @", "(n in skipped, n in repeated)", "[1], []", "[], [1]"),
        ("phases = [@]", "phases[n]", "(5, 1), (5, 2)", "(5, 2), (5, 1)"),
        (PHASES + "phases = [f, g, @]", "phases[n]()", "f", "g"),
        (KIND + "kind = Kind.@", "kind is Kind.A", "A", "B"),
        ("spans = {(1, @): 2}", "list(spans)", "3", "4"),
        ("span = slice(@)", "span", "3", "4"),
        ("end = b'@'", "end", "a", "b"),
        ("end = '</@>'", "end", "a", "b"),
        ('mix = {"web": 1, "books": @}', 'mix["web"] / sum(mix.values())', "1", "2"),
        ("mix = {@}", "list(mix)[n]", "1: 0, 2: 0", "2: 0, 1: 0"),
        ("span = collections.namedtuple('Span', 'a b')(1, @)", "range(*span)", "3", "4"),
    ],
)
def test_an_edit_counts_however_batch_comes_by_it(definitions, read, before, after):
    job = f"import collections, enum\n{definitions}\ndef build(): return lambda n: {read}"
    assert syntax_of(job.replace("@", before)) == syntax_of("# A comment.\n" + job.replace("@", before))
    assert syntax_of(job.replace("@", before)) != syntax_of(job.replace("@", after))
    if "def " in definitions and "phases" not in definitions:
        assert hash_of(job.replace("@", before)) != hash_of(job.replace("@", after))


def test_a_lazy_module_is_not_run(tmp_path, monkeypatch):
    (path := tmp_path / "lazy.py").write_text("open(__file__ + '.ran', 'w').close()")
    spec = importlib.util.spec_from_file_location("lazy", path)
    monkeypatch.setitem(sys.modules, "lazy", module := importlib.util.module_from_spec(spec))
    importlib.util.LazyLoader(spec.loader).exec_module(module)
    hash_of(JOB, module)
    assert not (tmp_path / "lazy.py.ran").exists()


def test_the_text_of_a_corpus_in_memory_is_not_kept():
    tracemalloc.start()
    try:
        hash_of(JOB, [["a" * 4000] * 100 for _ in range(100)])
        assert tracemalloc.get_traced_memory()[1] < 20e6
    finally:
        tracemalloc.stop()


def test_a_module_that_is_too_deep_to_parse_is_no_error_until_it_is_imported():
    text = b"x = " + b"+".join([b"1"] * 12_000)
    assert hash_syntax(JobCode(SourceFile.of("generated.py", text), {}).reachable_texts(), [], {})


def test_a_start_parses_a_file_only_twice_and_with_the_collector_paused(tmp_path, monkeypatch):
    """A large checkout takes seconds each time, and most of those went to the collector."""
    path, text = str(tmp_path / "job.py"), f"PLACE = {str(tmp_path)!r}".encode()
    parsed, parse = [], ast.parse
    with monkeypatch.context() as patch:
        patch.setattr(ast, "parse", lambda text: parsed.append((text, gc.isenabled())) or parse(text))
        hash_syntax(JobCode.capture(path, text).reachable_texts(), [], {})
        JobCode.capture(path, text)
    assert [was_collecting for each, was_collecting in parsed if each == text] == [False, False]
