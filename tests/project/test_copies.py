"""What a project's copy holds, where the job's writes go, and what is left afterwards."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

import meshcut
from meshcut.errors import BadInput
from meshcut.project import packing, unpacking
from meshcut.project.code import JobCode, Kind
from meshcut.project.mirror import as_shown
from meshcut.project.submitted import SubmittedCode
from tests.commits import support
from tests.project.support import JOB, write


@pytest.fixture(autouse=True)
def copies(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("MESHCUT_TMPDIR", str(folder := tmp_path_factory.mktemp("copies")))
    monkeypatch.setattr(packing, "own_search_path", tuple)
    return folder / f"meshcut-copies-{os.geteuid()}"


def kinds_in(folder):
    return {os.path.relpath(each.path, folder): each.kind for each in packing.pack(str(folder / "job.py")).entries}


def test_environments_runs_hidden_names_and_data_are_links(tmp_path):
    links = ".git/config", "env/pyvenv.cfg", "conda/conda-meta/a", "runs/a/events.jsonl", ".env", "out/a.txt"
    write(tmp_path, dict.fromkeys(["job.py", "a/b/c.yaml", "env/x.py", "small/a.bin", "x.log", *links], ""))
    write(
        tmp_path, {"big.bin": " " * 1_000_001, "data/a": " " * 10_000_001, ".meshcutignore": "\ufeffout/\r\n*.log\r\n"}
    )
    write(tmp_path, dict.fromkeys((f"images/{n % 7}/{n}.jpg" for n in range(2001)), ""))
    kinds = kinds_in(tmp_path)
    assert {name for name in kinds if kinds[name] is Kind.FILE} == {"job.py", "a/b/c.yaml", "small/a.bin"}
    linked = {".git", "env", "conda", "runs/a", ".env", "out", "x.log", "big.bin", "data", "images", ".meshcutignore"}
    assert {name for name in kinds if kinds[name] is Kind.DATA} == linked


def test_odd_names_and_links_are_packed(tmp_path):
    write(tmp_path, {"job.py": "", os.fsdecode(b"caf\xe9/a\nb"): "text"})
    for name, target in {"loop": "loop", "up": "..", "self": ".", "gone": "nowhere", "root": "/"}.items():
        (tmp_path / name).symlink_to(target)
    os.mkfifo(tmp_path / "pipe")
    mirror, lock = unpacking.unpack(packing.pack("job.py"))
    os.close(lock)
    assert Path(mirror.inner(str(tmp_path)), "self", os.fsdecode(b"caf\xe9/a\nb")).read_text() == "text"


def run_in_copy(code, before=""):
    program = f"""
import os, pathlib, shutil, sqlite3, sys, tempfile
from meshcut.project import command, entering, packing
ORIGINAL = os.getcwd()
{before}
command.copy_for_good("job.py")
with entering.inside():
    exec({code!r})
"""
    return subprocess.run([sys.executable, "-P", "-c", program], capture_output=True, text=True, check=False)


def test_a_full_copy_links_the_rest_and_refuses_an_edited_module_there(tmp_path):
    write(tmp_path, {"job.py": "", "far/away/settings.py": "RATE = 1", "far/away/other.py": ""})
    code = """sys.path.append("far/away"); import other, time; time.sleep(0.05)
os.system(f"echo RATE = 2 > {ORIGINAL}/far/away/settings.py"); import settings"""
    assert "settings.py has been edited since" in run_in_copy(code, "packing.MOST_NAMES = 1").stderr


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
    "by the original's path": "open(ORIGINAL + '/old', 'w').write('x'); shutil.copy('old', 'new')",
}


def contents(folder):
    return {str(x.relative_to(folder)): x.is_file() and x.read_bytes() for x in sorted(folder.rglob("*"))}


@pytest.mark.parametrize("case", WRITES)
def test_a_write_leaves_what_it_would_without_a_copy(case, tmp_path, monkeypatch, copies):
    for name in ("plain", "copied"):
        write(tmp_path / name / "lm", {"job.py": "", "old": "o", "sub/deep": "d"})
    monkeypatch.chdir(tmp_path / "plain" / "lm")
    head = "import os, pathlib, shutil, sqlite3, sys, tempfile; ORIGINAL = os.getcwd()"
    subprocess.run([sys.executable, "-c", f"{head}\n{WRITES[case]}"], check=True)
    monkeypatch.chdir(tmp_path / "copied" / "lm")
    done = run_in_copy(WRITES[case])
    assert not done.returncode, done.stderr
    assert contents(tmp_path / "copied") == contents(tmp_path / "plain") and not list(copies.iterdir())


def test_what_a_program_wrote_outlives_a_kill_and_replaces_no_edit(tmp_path, copies):
    write(tmp_path, {"job.py": "", "notes": "first"})
    run_in_copy("os.system('echo job > notes; echo job > new'); os.kill(os.getpid(), 9)")
    write(tmp_path, {"notes": "edited"})
    assert "notes.from-job" in run_in_copy("").stderr and not list(copies.iterdir())
    files = (tmp_path / "notes", *tmp_path.glob("notes.from-job-*"), tmp_path / "new")
    assert [file.read_text() for file in files] == ["edited", "job\n", "job\n"]


def test_copies_take_the_same_place_in_turn_and_different_ones_at_once(tmp_path):
    write(tmp_path, {"job.py": "1"})
    first, lock = unpacking.unpack(code := packing.pack("job.py"))
    write(tmp_path, {"job.py": "2"})
    held = [unpacking.unpack(each) for each in (code, packing.pack("job.py"))]
    assert [mirror.place == first.place for mirror, _ in held] == [True, False]
    os.unlink(first.inner(str(tmp_path / "job.py")))  # As a cleaner of /tmp may.
    held.append(unpacking.unpack(code))
    assert Path(held[-1][0].inner(str(tmp_path / "job.py"))).read_text() == "1"
    for each in (lock, *(lock for _, lock in held)):
        os.close(each)
    again, lock = unpacking.unpack(packing.pack("job.py"))
    os.close(lock)
    assert again.place == first.place and as_shown(f'File "{again.inner("/a b/c")}"') == 'File "/a b/c"'


def test_a_file_that_had_no_room_is_taken_from_the_machine_only_if_it_is_the_same(tmp_path):
    write(tmp_path, {"job.py": "1", "same": os.urandom(9000).hex(), "other": os.urandom(9000).hex()})
    code = SubmittedCode.of(packing.pack("job.py")).within(2000).unpacked()
    write(tmp_path, {"job.py": "2", "other": "edited"})
    mirror, lock = unpacking.unpack(code)
    os.close(lock)
    inner = Path(mirror.inner(str(tmp_path)))
    assert (inner / "job.py").read_text() == "1" and (inner / "same").read_text() == (tmp_path / "same").read_text()
    assert not (inner / "other").exists()


def test_a_job_that_an_earlier_release_has_queued_is_refused():
    stored = msgspec.msgpack.encode({"texts": {"/lm/job.py": b""}, "time": 1.0})
    with pytest.raises(BadInput, match="Submit it again"):
        msgspec.msgpack.decode(stored, type=SubmittedCode).unpacked()


def test_a_worker_that_decodes_a_program_does_not_copy_its_archive(tmp_path):
    write(tmp_path, {"job.py": ""})
    encoded = msgspec.msgpack.encode(packing.pack("job.py"))
    assert msgspec.msgpack.decode(encoded, type=JobCode).archive.obj is encoded


@pytest.mark.processes
def test_messages_name_the_users_files_and_a_plan_is_the_same_from_a_copy(tmp_path):
    write(tmp_path, {"job.py": JOB.format(folder=str(tmp_path), text="late = lambda: open(HERE + '/x')"), "edited": ""})
    said = support.meshcut("train", "job.py", "--mesh", "d=1", "--steps", 4, "--run-dir", "run", exit_code=1)
    assert f"'{tmp_path}/x'" in said and f"  {tmp_path}/job.py:8, in <lambda>" in said and "meshcut-copies" not in said
    plan = meshcut.plan("job.py", {"d": 1})
    assert plan.plan_hash == support.meshcut_json("plan", "job.py", "--mesh", "d=1")["plan_hash"]
    assert plan.plan_hash[:12] in said and "meshcut-copies" not in plan.html()


LISTING = """
import glob, fsspec
print([(top, names) for top, _, names in os.walk("data")], os.listdir("data"), glob.glob("data/**", recursive=True))
print([str(x) for x in pathlib.Path().rglob("*.txt")], [(x.name, x.is_symlink()) for x in os.scandir("data")])
print([x.rpartition("/data/")[2] for x in fsspec.filesystem("file").find("data")])
here = pathlib.Path().resolve()
print([(x.is_symlink(), x.resolve().relative_to(here), x.lstat().st_size) for x in pathlib.Path("data").rglob("*.txt")])
shutil.copytree("data", saved := tempfile.mkdtemp() + "/saved", symlinks=True)
print(sorted((x.name, x.is_symlink()) for x in pathlib.Path(saved).iterdir()))
"""


def test_a_walk_finds_the_data_behind_links_in_the_originals_order(tmp_path):
    write(tmp_path, dict.fromkeys(["job.py", "data/prepare.py", *(f"data/{n * 7 % 20}.txt" for n in range(20))], ""))
    write(tmp_path, {"data/train/a.txt": " " * 11_000_000, "data/b.txt": " " * 2_000_000, "data/valid/c.txt": ""})
    write(tmp_path, {".meshcutignore": "data/later"})
    (tmp_path / "data" / "own").symlink_to("train")
    plain = [sys.executable, "-c", f"import os, pathlib, shutil, tempfile\n{LISTING}"]
    done = run_in_copy(LISTING)
    assert done.stdout == subprocess.check_output(plain, text=True) and "data/train/a.txt" in done.stdout, done.stderr


def test_an_edit_of_what_a_program_has_written_earlier_stays(tmp_path):
    write(tmp_path, {"job.py": ""})
    code = """os.system('echo job > notes'); entering.current().mirror.give_back()
os.system(f'sleep 0.05; echo edited > {ORIGINAL}/notes')"""
    assert not run_in_copy(code).returncode and (tmp_path / "notes").read_text() == "edited\n"


def test_a_job_erases_nothing_that_another_run_has_written_since_its_copy(tmp_path):
    write(tmp_path, {"job.py": "", "registry": "", "own": ""})
    code = """os.system(f"cd {ORIGINAL}; echo A > results; echo A > registry; mkdir version_0")
open("results", "w").write("B"); open("draft", "w").write("B"); os.replace("draft", "registry")
open("own", "w").write("1"); open("own", "w").write("2")
os.makedirs("version_0", exist_ok=True)
os.system(f"mkdir {ORIGINAL}/version_1"); os.mkdir("version_1")"""
    said = run_in_copy(code).stderr
    kept = {file.name.partition(".")[0]: file.read_text() for file in tmp_path.glob("*.before-job-*")}
    assert kept == {"results": "A\n", "registry": "A\n"} and "results.before-job" in said and "FileExistsError" in said


@pytest.mark.parametrize("size", [1, 11_000_000])
@pytest.mark.parametrize("then", ["os.makedirs('tokens')", "os.system('mkdir tokens'); entering.as_data('tokens/*')"])
def test_data_that_a_program_has_deleted_does_not_come_back(size, then, tmp_path):
    write(tmp_path, {"job.py": "", "tokens/old": " " * size})
    assert "has deleted" in run_in_copy(f"os.system('rm -rf tokens'); {then}").stderr
    assert (tmp_path / "tokens" / "old").exists()


def test_tokens_that_a_program_has_just_written_are_among_those_of_a_pattern(tmp_path):
    write(tmp_path, {"job.py": "", "corpus/a/tokens": ""})
    code = """import glob; os.system('mkdir corpus/b; touch corpus/b/tokens')
print(len(glob.glob(entering.as_data('corpus/*/tokens'))))"""
    assert run_in_copy(code).stdout == "2\n"


def test_git_sees_the_users_own_checkout(tmp_path):
    write(tmp_path, {"job.py": "", ".gitignore": "*.log", "a.log": "", ".github/ci.yml": ""})
    subprocess.run("git init -q; git add -A; git -c user.name=a -c user.email=a@b commit -qm a", shell=True, check=True)
    done = run_in_copy("""os.system(f'git status --porcelain; git -C "{os.getcwd()}" status -s; git ls-files *.py')""")
    assert done.stdout == "job.py\n", done.stderr
    cloning = "os.system(f'git clone -q {ORIGINAL} vendor; git -C vendor mv job.py moved'); open('vendor/moved')"
    assert not run_in_copy(cloning).returncode and (tmp_path / "vendor" / "moved").exists()


def test_a_package_with_no_init_can_still_be_imported_from_once_a_copy_is_gone(tmp_path):
    write(tmp_path, {"job.py": "", "space/early.py": "", "space/late.py": ""})
    before = """sys.path.append(ORIGINAL)
with command.copied("job.py"):
    import space.early
    assert "meshcut-copies" in space.__path__[0], space.__path__
import space.late
assert list(space.__path__) == [ORIGINAL + "/space"]"""
    done = run_in_copy("", before)
    assert not done.returncode, done.stderr
