"""What a project's copy holds, and what a job gets when it reads or writes the project's files."""

import os
import subprocess
import sys

import msgspec
import pytest

from meshcut.errors import BadInput
from meshcut.project import packing
from meshcut.project.code import JobCode, Kind
from meshcut.project.copy import Copy
from meshcut.project.submitted import SubmittedCode
from meshcut.system.file_reads import OwnReadWatch
from tests.project.support import submitted, write


@pytest.fixture(autouse=True)
def no_search_path(monkeypatch):
    monkeypatch.setattr(packing, "own_search_path", tuple)


def kinds_in(folder):
    return {os.path.relpath(each.path, folder): each.kind for each in packing.pack(str(folder / "job.py")).entries}


def test_environments_runs_hidden_names_and_data_are_not_copied(tmp_path):
    links = ".git/config", "env/pyvenv.cfg", "conda/conda-meta/a", "runs/a/events.jsonl", ".env", "out/a.txt"
    write(tmp_path, dict.fromkeys(["job.py", "a/b/c.yaml", "env/x.py", "small/a.bin", "x.log", *links], ""))
    write(
        tmp_path, {"big.bin": " " * 1_000_001, "data/a": " " * 10_000_001, ".meshcutignore": "\ufeffout/\r\n*.log\r\n"}
    )
    write(tmp_path, dict.fromkeys((f"images/{n % 7}/{n}.jpg" for n in range(2001)), ""))
    kinds = kinds_in(tmp_path)
    assert {name for name in kinds if kinds[name] is Kind.TEXT} == {"job.py", "a/b/c.yaml", "small/a.bin"}


def test_odd_names_and_links_are_packed(tmp_path):
    write(tmp_path, {"job.py": "", os.fsdecode(b"caf\xe9/a\nb"): "text"})
    for name, target in {"loop": "loop", "up": "..", "self": ".", "gone": "nowhere", "root": "/"}.items():
        (tmp_path / name).symlink_to(target)
    os.mkfifo(tmp_path / "pipe")
    copy = Copy(packing.pack("job.py"))
    assert copy.files[copy.resolved(os.fsdecode(b"self/caf\xe9/a\nb"))].content == b"text"


HEAD = """import ctypes, os, pathlib, shutil, sqlite3, subprocess, sys, tempfile
ORIGINAL = os.getcwd()
def edit(name, text):
    time.sleep(0.02), pathlib.Path(name).write_text(text)
import time
"""


def run_in_copy(code, before="", meanwhile=""):
    """Runs code as a job's. The statements in `meanwhile` come between the copy and the job's start."""
    program = f"""{HEAD}
from meshcut.project import command, entering, packing
{before}
code = packing.pack("job.py")
{meanwhile}
command.copy_for_good("job.py", code)
sys.path.insert(0, ORIGINAL)
with entering.inside():
    exec({code!r})
"""
    return subprocess.run([sys.executable, "-P", "-c", program], capture_output=True, text=True, check=False)


def test_a_full_copy_refuses_an_edited_module_for_which_it_had_no_room(tmp_path):
    write(tmp_path, {"job.py": "", "far/away/settings.py": "RATE = 1", "far/away/other.py": ""})
    code = "sys.path.append('far/away'); import other; print('other'); import settings"
    done = run_in_copy(code, "packing.MOST_NAMES = 1", "edit('far/away/settings.py', 'RATE = 2')")
    assert done.stdout == "other\n" and "settings.py has been edited since" in done.stderr


FILES = {"job.py": "", "rate": "1", "settings.py": "RATE = 1", "tool.py": "import settings; print(settings.RATE)"}
FILES |= {"tool.sh": "sh inner.sh", "inner.sh": "echo 1", "parts/late.py": "RATE = 1"}
EDITS = """edit("rate", "2"), edit("settings.py", "RATE = 2"), edit("inner.sh", "echo 2"), shutil.rmtree("parts")
subprocess.run([sys.executable, "-m", "compileall", "-q", "."])"""
GET_THE_COPY = {
    "text": "print((file := open('rate')).read()); assert file.name == 'rate'",
    "bytes": "print(int(pathlib.Path(ORIGINAL, 'rate').read_bytes()))",
    "a map": "import numpy; print(chr(numpy.memmap('rate', mode='r')[0]))",
    "its time": "print(int(os.path.getmtime('rate') <= code.frozen_at))",
    "an import": "import tool",
    "a traceback": "import linecache; print(linecache.getline('settings.py', 1).strip()[-1])",
    "a deleted package": "from parts import late; print(late.RATE)",
    "another Python": "subprocess.run([sys.executable, 'tool.py'])",
    "beside a program that reads other files": "os.system('cat job.py; echo x >> inner.sh; echo 1')",
}
ARE_REFUSED = {
    "os.open": "os.open('rate', os.O_RDONLY)",
    "a refusal that is caught": "try: os.open('rate', os.O_RDONLY)\nexcept Exception: pass",
    "compiled code": "ctypes.CDLL(None).open(b'rate', 0)",
    "a script's script": "os.system('sh tool.sh')",
    "a fork's program": "os.wait() if os.fork() else os._exit(os.system('cat rate'))",
    "an edited script": "subprocess.run([sys.executable, 'settings.py'])",
    "-S": "subprocess.run([sys.executable, '-S', 'tool.py'])",
    "-E": "subprocess.run([sys.executable, '-E', 'tool.py'])",
    "-I": "subprocess.run([sys.executable, '-I', '-c', 'import sys; sys.path.append(\".\"); import tool'])",
    "another PYTHONPATH": "os.system(f'PYTHONPATH=. {sys.executable} tool.py')",
    "writing over a later text": "text = open('rate').read(); open('rate', 'w').write(text)",
}


@pytest.mark.parametrize("reader", GET_THE_COPY)
def test_python_gets_the_copys_text_and_leaves_no_bytecode_of_it(reader, tmp_path):
    write(tmp_path, FILES)
    done = run_in_copy(GET_THE_COPY[reader], meanwhile=EDITS)
    assert (done.stdout, done.stderr) == ("1\n", "")
    assert subprocess.check_output([sys.executable, "tool.py"]) == b"2\n"


@pytest.mark.parametrize("reader", ARE_REFUSED)
def test_any_other_reader_is_refused_a_changed_file_and_only_that(reader, tmp_path):
    write(tmp_path, FILES)
    assert not run_in_copy(ARE_REFUSED[reader], meanwhile="edit('rate', '1'), edit('settings.py', 'RATE = 1')").stderr
    done = run_in_copy(ARE_REFUSED[reader], meanwhile=EDITS)
    assert done.returncode and "has changed since" in done.stderr and (tmp_path / "rate").read_text() == "2"


def has_fanotify():
    try:
        OwnReadWatch(["."]).close()
    except OSError:
        return False
    return True


@pytest.fixture
def names_readers():
    if not has_fanotify():
        pytest.skip("this kernel does not say which process has opened a file")


def run_late(meanwhile, code, build="pass"):
    """Runs code as a late batch does, with another process's shell command between the job's build and that batch."""
    program = f"""{HEAD}
from meshcut.project import command, entering, packing
editor = subprocess.Popen("read go; sleep 0.02; " + {meanwhile!r}, shell=True, stdin=subprocess.PIPE)
command.move_in(packing.pack("job.py"))
entering.building.set()
with entering.inside():
    exec({build!r})
entering.building.clear()
editor.communicate(b"go")
with entering.inside():
    exec({code!r})
"""
    return subprocess.run([sys.executable, "-P", "-c", program], capture_output=True, text=True, check=False)


LATE_EDITS = {
    "in place": "echo {} > a/b/rate",
    "by a rename": "echo {} > a/b/new; mv a/b/new a/b/rate",
    "in a new folder": "rm -r a; mkdir -p a/b; echo {} > a/b/rate",
    "below a moved folder": "mv a old$$; mkdir -p a/b; echo {} > a/b/rate",
}


@pytest.mark.usefixtures("names_readers")
@pytest.mark.parametrize("edit", LATE_EDITS)
def test_compiled_code_is_refused_an_edit_in_a_late_batch_and_only_that(edit, tmp_path):
    write(tmp_path, {"job.py": "", "a/b/rate": "1\n", "other": ""})
    reads = "ctypes.CDLL(None).open(b'{}', 0)".format
    assert not run_late(LATE_EDITS[edit].format(1), reads("a/b/rate")).stderr
    assert not run_late(LATE_EDITS[edit].format(2) + "; cat a/b/rate", reads("other")).stderr
    assert "rate has changed since" in run_late(LATE_EDITS[edit].format(3), reads("a/b/rate")).stderr


HOLDERS = {
    "a handle": "held = open('rate')",
    "a map": "import numpy; held = numpy.memmap('rate', mode='r')",
    "compiled code": "ctypes.CDLL(None).open(b'rate', 0)",
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_file_that_the_job_holds_may_be_replaced_but_not_rewritten(holder, tmp_path):
    write(tmp_path, {"job.py": "", "rate": "1\n"})
    assert not run_late("echo 1 > rate", "pass", HOLDERS[holder]).stderr
    assert not run_late("echo 2 > new; mv new rate", "held = None", HOLDERS[holder]).stderr
    assert "rate has been rewritten" in run_late("echo 3 > rate", "held = None", HOLDERS[holder]).stderr


@pytest.mark.usefixtures("names_readers")
@pytest.mark.parametrize("reader", ["ctypes.CDLL(None).open(b'{}/rate', 0)", "os.open('{}/rate', 0)"])
def test_a_read_through_a_link_that_leads_elsewhere_now_is_refused(reader, tmp_path):
    write(tmp_path, {"job.py": "", "one/rate": "1", "two/rate": "2"})
    (tmp_path / "current").symlink_to("one")
    assert not run_late("true", reader.format("current")).stderr
    assert not run_late("ln -sfn two current", reader.format("one")).stderr
    assert "Put the link back" in run_late("ln -sfn one current", reader.format("current")).stderr


def test_a_file_that_the_job_has_closed_may_be_rewritten(tmp_path):
    write(tmp_path, {"job.py": "", "rate": "1\n"})
    assert not run_late("echo 2 > rate", "pass", "pathlib.Path('rate').read_text()").stderr


@pytest.mark.processes
@pytest.mark.usefixtures("names_readers")
def test_a_run_ends_before_the_batch_for_which_compiled_code_reads_an_edit(tmp_path):
    write(tmp_path, {"rate": "1"})
    start = submitted(tmp_path, "import ctypes; late = lambda: int(os.read(ctypes.CDLL(None).open(b'rate', 0), 9))")
    write(tmp_path, {"rate": "100"})
    assert "rate has changed since" in start(exit_code=1)
    write(tmp_path, {"rate": "1"})
    assert start() == 4


def test_a_file_may_be_edited_once_python_has_read_it(tmp_path):
    write(tmp_path, FILES)
    editor = "editor = subprocess.Popen('read go; echo 22 > rate', shell=True, stdin=subprocess.PIPE)"
    done = run_in_copy("print(open('rate').read()); sys.modules['__main__'].editor.communicate(b'go')", editor)
    assert (done.stdout, done.stderr) == ("1\n", "")


@pytest.mark.usefixtures("names_readers")
def test_another_process_may_read_an_edited_file_while_the_job_is_built(tmp_path):
    write(tmp_path, FILES)
    reader = "reader = subprocess.Popen('read go; cat rate', shell=True, stdin=subprocess.PIPE)"
    done = run_in_copy("sys.modules['__main__'].reader.communicate(b'go')", reader, EDITS)
    assert (done.stdout, done.stderr) == ("2", "")


@pytest.mark.parametrize(("mode", "is_refused"), [("a", False), ("r+", True)])
def test_a_log_that_is_still_being_written_may_be_read(mode, is_refused, tmp_path):
    write(tmp_path, FILES | {"train.log": "step 1"})
    meanwhile = f"log = open('train.log', {mode!r}); time.sleep(0.02); print('step 22', file=log, flush=True)"
    done = run_in_copy("os.system('tail train.log')", meanwhile=meanwhile)
    assert "step 22" in done.stdout and ("has changed since" in done.stderr) == is_refused == bool(done.returncode)


def test_compiled_code_is_refused_a_change_where_the_kernel_names_no_reader(tmp_path):
    write(tmp_path, FILES)
    no_names = "from meshcut.project import watch; watch.OwnReadWatch = lambda _: os.close(-1)"
    assert "has changed since" in run_in_copy(ARE_REFUSED["compiled code"], no_names, EDITS).stderr


def test_a_program_is_refused_any_change_if_the_kernel_cannot_watch(tmp_path):
    write(tmp_path, FILES)
    no_watch = "from meshcut.project import watch; watch.ReadWatch = lambda: os.close(-1)"
    assert not run_in_copy("os.system('true')", no_watch).returncode
    assert "has changed since" in run_in_copy("os.system('true')", no_watch, EDITS).stderr


@pytest.mark.parametrize("read", ["open('rate')", "import settings"])
def test_what_a_program_of_the_jobs_has_rewritten_is_never_read_from_the_copy(read, tmp_path):
    write(tmp_path, FILES)
    done = run_in_copy(f"os.system('echo 22 > rate; echo RATE = 22 > settings.py'); {read}")
    assert "has changed while the job was running" in done.stderr


def test_a_python_that_the_job_starts_keeps_its_own_sitecustomize(tmp_path, monkeypatch):
    write(tmp_path, {"job.py": "", "site/sitecustomize.py": "import builtins; builtins.OWN = 2"})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=os.pathsep)
    assert run_in_copy("subprocess.run([sys.executable, '-c', 'print(OWN)'])").stdout == "2\n"


def test_a_temporary_file_in_the_project_does_not_make_its_files_the_jobs_own(tmp_path):
    write(tmp_path, FILES)
    assert run_in_copy("tempfile.TemporaryFile(dir='.'); import tool", meanwhile=EDITS).stdout == "1\n"


WRITES = {
    "a new file": "open('new', 'w').write('x')",
    "an append": "open('old', 'a').write('x')",
    "an exclusive file": "open('new', 'x').write('x'); os.close(os.open('lock', os.O_CREAT | os.O_EXCL))",
    "above the project": "open('../new', 'w').write('x')",
    "new folders": "os.makedirs('a/b'); os.system('echo x > a/b/new')",
    "a rename": "open('draft', 'w').write('x'); os.replace('draft', 'old'); os.rename('sub', 'moved')",
    "a move out": "shutil.move('old', ORIGINAL + '/sub/old')",
    "a removal": "os.remove('old'); shutil.rmtree('sub'); assert os.listdir() == ['job.py']",
    "temporary files": "with tempfile.TemporaryDirectory(dir='.') as d, tempfile.NamedTemporaryFile(dir='.'): "
    "open(d + '/x', 'w').close()",
    "a database": "(db := sqlite3.connect('db')).execute('create table t (x)'); db.close()",
    "a program": "os.system('echo x > new; echo x >> old; mkdir -p a/b; cp old a/b; ln -s old latest')",
    "another Python": "os.system(f'''{sys.executable} -c \"open('old', 'a').write('x')\"''')",
    "a program's removal": "os.system('rm -r sub'); os.makedirs('sub')",
    "by an absolute path": "open(ORIGINAL + '/old', 'w').write('x'); shutil.copy('old', 'new')",
}


def contents(folder):
    return {str(x.relative_to(folder)): x.is_file() and x.read_bytes() for x in sorted(folder.rglob("*"))}


@pytest.mark.parametrize("case", WRITES)
def test_a_write_leaves_what_it_would_without_a_copy(case, tmp_path, monkeypatch):
    for name in ("plain", "copied"):
        write(tmp_path / name / "lm", {"job.py": "", "old": "o", "sub/deep": "d"})
    monkeypatch.chdir(tmp_path / "plain" / "lm")
    subprocess.run([sys.executable, "-c", f"{HEAD}\n{WRITES[case]}"], check=True)
    monkeypatch.chdir(tmp_path / "copied" / "lm")
    done = run_in_copy(WRITES[case])
    assert not done.returncode, done.stderr
    assert contents(tmp_path / "copied") == contents(tmp_path / "plain")


def test_a_file_that_had_no_room_is_taken_from_the_machine_only_if_it_is_the_same(tmp_path):
    write(tmp_path, {"job.py": "1", "same": os.urandom(9000).hex(), "other": os.urandom(9000).hex()})
    code = SubmittedCode.of(packing.pack("job.py")).within(2000).unpacked()
    write(tmp_path, {"job.py": "2", "other": "edited"})
    copy = Copy(code)
    assert copy.text_for(str(tmp_path / "job.py")) == b"1" and copy.text_for(str(tmp_path / "same")) is None
    copy.refuse_if_changed(str(tmp_path / "same"))
    with pytest.raises(BadInput, match="other has changed since"):
        copy.refuse_if_changed(str(tmp_path / "other"))


def test_a_job_that_an_earlier_release_has_queued_is_refused():
    stored = msgspec.msgpack.encode({"texts": {"/lm/job.py": b""}, "time": 1.0})
    with pytest.raises(BadInput, match="Submit it again"):
        msgspec.msgpack.decode(stored, type=SubmittedCode).unpacked()


def test_a_worker_that_decodes_a_program_does_not_copy_its_archive(tmp_path):
    write(tmp_path, {"job.py": ""})
    encoded = msgspec.msgpack.encode(packing.pack("job.py"))
    assert msgspec.msgpack.decode(encoded, type=JobCode).archive.obj is encoded
