"""`meshcut submit` and `meshcut status`, against a real Slurm of four nodes."""

import contextlib
import functools
import json
import os
import tempfile
import time

import psutil
import pytest

from meshcut.commits import open_log
from meshcut.deploy.slurm.commands import ask_slurm, job_name, job_state, queued_jobs
from meshcut.deploy.slurm.job import SETTLE_S
from meshcut.runtime import read_events
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import assert_no_credentials
from tests.runtime.commands import ABORT_BOUND_S, JOB, STEPS, eventually, is_gone
from tests.runtime.test_audited_resume import JOB as AUDITED_JOB
from tests.support.needs import needs_slurm
from tests.support.slurm import TrialSlurm
from tests.support.stranger import STRANGER, as_stranger

pytestmark = [pytest.mark.processes, needs_slurm]
MESH = ("--mesh", "data=2,model=2", "--workers-per-machine", 2)


@pytest.fixture
def slurm():
    with TrialSlurm(nodes=4, cpus=4) as trial:
        yield trial


@pytest.fixture(scope="module")
def digest(tmp_path_factory):
    run_dir = tmp_path_factory.mktemp("direct")
    return meshcut_json("train", JOB, *MESH, "--steps", STEPS, "--run-dir", run_dir)["state_digest"]


class Submitted:
    def __init__(self, slurm, run_dir, *arguments, steps=STEPS, job=JOB):
        self.slurm, self.run_dir = slurm, run_dir
        self.arguments = ("submit", job, "--steps", steps, "--run-dir", run_dir, *arguments)
        self.job = meshcut_json(*self.arguments, environment=slurm.environment)["job"]

    @property
    def state(self):
        return self.slurm.field(self.job, "State")

    @property
    def output(self):
        return (self.run_dir / "slurm.log").read_text()

    def events(self, name, since=0.0):
        return [event for event in read_events(self.run_dir) if event["event"] == name and event["time"] >= since]

    def await_event(self, name, since=0.0):
        def found():
            assert self.state not in ("FAILED", "CANCELLED"), self.output
            return self.events(name, since)

        return eventually(found)[0]

    def await_end(self, state):
        eventually(lambda: self.state not in ("PENDING", "RUNNING", "COMPLETING"))
        assert self.state == state, self.output

    def await_requeue(self):
        """Slurm then holds the job until its old credential has expired. Starting it sooner would make it fail."""
        eventually(lambda: self.state not in ("RUNNING", "COMPLETING"))
        assert self.state == "PENDING", self.output

    def result(self):
        self.await_end("COMPLETED")
        return json.loads(self.output.splitlines()[-1])

    def status(self):
        return meshcut_json("status", self.run_dir, environment=self.slurm.environment)


def crash(slurm, node):
    """Its processes get no warning. Slurm is told, as its own timeout would after five minutes."""
    for process in slurm.processes():
        with contextlib.suppress(psutil.Error):
            arguments = process.cmdline()
            if "srun" not in arguments[:1] and "--machine" in arguments and node in arguments:
                for victim in [*process.children(recursive=True), process]:
                    with contextlib.suppress(psutil.NoSuchProcess):  # Some die with their parents.
                        victim.kill()
    slurm.run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=crashed")


def test_what_cannot_run_is_refused_before_it_queues(slurm, tmp_path):
    def refusal(*arguments, exit_code):
        common = ("submit", JOB, *MESH, "--steps", 5, "--run-dir", tmp_path / "run")
        return meshcut(*common, *arguments, exit_code=exit_code, environment=slurm.environment)

    assert '{"fits": false}' in refusal("--memory", "1kB", "--json", exit_code=3)
    assert "--commit-evry" in refusal("--commit-evry", 3, exit_code=2)
    assert "would go back again" in refusal("--from-step", 3, exit_code=2)
    script = refusal("--dry-run", "--sbatch=--time=10", exit_code=0)
    assert all(f"#SBATCH --{option}" in script for option in ("nodes=3", "requeue", "no-kill", "time=10"))
    script = refusal("--dry-run", "--failure-domain", "$(cat /etc/rack)", exit_code=0)
    assert "'--failure-domain=$(cat /etc/rack)'" in script and "export MESHCUT_REHEARSAL=1" in script
    assert not (tmp_path / "run").exists() and slurm.run("squeue", "--noheader", "--states=all") == ""


def test_a_queued_job_trains_the_text_and_the_run_that_were_submitted(slurm, tmp_path):
    def held(name):
        output = f"--sbatch=--output={tmp_path / name}.log"
        return Submitted(
            slurm, tmp_path / name, "--mesh", "data=1,model=1", "--sbatch=--hold", output, steps=2, job=job
        )

    (job := tmp_path / "job.py").write_text("from model import build")
    (model := tmp_path / "model.py").write_text(JOB.read_text())
    edited, unmounted = held("edited"), held("unmounted")
    for file in (job, model):
        file.write_text("half an edit")
    unmounted.run_dir.rename(tmp_path / "elsewhere")
    unmounted.run_dir.mkdir()
    slurm.run("scontrol", "release", f"{edited.job},{unmounted.job}")
    eventually(lambda: {edited.state, unmounted.state} <= {"COMPLETED", "FAILED"})
    assert edited.status()["committed_step"] == 2
    assert unmounted.state == "FAILED" and "does not hold the run" in (tmp_path / "unmounted.log").read_text()
    assert not list(unmounted.run_dir.iterdir())


def test_a_job_can_go_back_and_an_array_trains_the_text_that_was_submitted(slurm, tmp_path):
    (job := tmp_path / "job.py").write_text(JOB.read_text())
    submitted = functools.partial(Submitted, slurm, tmp_path / "run", *MESH, "--spares", 0, job=job)
    array = submitted("--commit-every", 2, "--sbatch=--hold", "--sbatch=--array=1-2%1", steps=4)
    job.write_text("half an edit")
    slurm.run("scontrol", "release", array.job)
    eventually(lambda: not slurm.run("squeue", "--noheader") or time.sleep(0.3))
    assert set(slurm.run("squeue", "--noheader", "--states=all", "--format=%T").split()) == {"COMPLETED"}, array.output
    assert array.status()["committed_step"] == 4
    job.write_text(JOB.read_text())
    assert submitted("--from-step", 2, steps=2).result()["committed_step"] == array.status()["committed_step"] == 2


def test_a_run_in_a_bucket_keeps_its_script_in_the_working_directory(slurm, bucket, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    slurm.environment["AWS_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL"]
    run = Submitted(slurm, bucket, *MESH, "--spares", 0, steps=5)
    run.run_dir = tmp_path / job_name(bucket)
    assert run.result()["committed_step"] == open_log(bucket).latest.step == 5
    assert {path.name for path in tmp_path.glob("*/*")} == {"job.sbatch", "secret", "slurm.log"}
    assert_no_credentials(run.output, (run.run_dir / "job.sbatch").read_text(), bucket=bucket)


@pytest.mark.needs("other users")
def test_a_strangers_job_of_the_same_name_does_not_pass_for_the_runs(tmp_path, monkeypatch):
    run_dir = tmp_path / "run"
    held = ["sbatch", "--hold", "--chdir=/", f"--job-name={job_name(run_dir)}", "--wrap=true"]
    monkeypatch.setattr(tempfile, "tempdir", "/tmp")  # The stranger must reach Slurm's files.
    with TrialSlurm(nodes=1, cpus=1) as slurm:
        slurm.root.chmod(0o755)
        (slurm.root / "slurm.conf").chmod(0o644)
        monkeypatch.setenv("SLURM_CONF", slurm.environment["SLURM_CONF"])
        as_stranger('"$@"', *held)
        as_stranger('"$@"', *held, f"--job-name=x\n99 PENDING (None)\t0\t{job_name(run_dir)}\t/")  # A row of root's.
        assert queued_jobs(run_dir) == []
        run_dir.mkdir(0o755)
        slurm.run(*held)
        assert len(queued_jobs(run_dir)) == 1
        os.chown(run_dir, -1, STRANGER)
        run_dir.chmod(0o775)  # Now they are a colleague, with whom the run is shared.
        assert len(queued_jobs(run_dir)) == 2
        (script := run_dir / "job.sbatch").write_text("#!/bin/sh\n")
        slurm.run("sbatch", "--hold", "--job-name=with a\ttab", str(script))
        assert len(queued_jobs(run_dir)) == 3


def test_a_large_job_loses_nodes_beside_a_stream_of_short_ones(slurm, tmp_path, slowly, hurry, digest):
    # On a busy machine the short jobs take minutes, and the large one must not end before its faults.
    (held := hurry.with_name(f"{hurry.name}.held")).touch()
    pace = *slowly, "--set", "slower_from=400", "--stall-limit", 3600
    large = Submitted(slurm, tmp_path / "large", *MESH, "--spares", 1, *pace)
    large.await_event("commit")
    assert "in use" in meshcut(*large.arguments, exit_code=2, environment=slurm.environment)
    short = [Submitted(slurm, tmp_path / f"short{n}", "--mesh", "data=2,model=1", steps=20) for n in range(4)]
    assert len({job.result()["state_digest"] for job in short}) == 1
    status = large.status()
    assert (status["live"], status["failures"], status["slurm_jobs"][0].split()[1]) == (True, 0, "RUNNING")
    assert status["step"] >= 10 and status["committed_step"] >= 10 and 0 < status["goodput_kept"] <= 1
    assert status["slowest"]["host"] in slurm.nodes
    held.unlink()

    # The first loss is made good by the spare, and the second only by a new allocation.
    for losses in (1, 2):
        hosts = {event["rank"]: event["host"] for event in large.events("worker_started")}
        victim, crashed_at = max(hosts.values()), time.time()
        crash(slurm, victim)
        assert large.await_event("abort", crashed_at)["time"] < crashed_at + ABORT_BOUND_S
        if losses == 2:
            large.await_requeue()
            slurm.run("scontrol", "update", f"NodeName={victim}", "State=RESUME")
        large.await_event("commit", large.await_event("resume", crashed_at)["time"])
        assert slurm.field(large.job, "RestartCnt") == str(losses - 1)
    hurry.touch()
    assert large.result()["state_digest"] == digest
    assert large.status()["failures"] == 2
    assert (large.run_dir / "secret").read_text().strip() not in large.output + (
        large.run_dir / "job.sbatch"
    ).read_text()


def test_what_a_job_prints_is_not_taken_for_its_result_when_a_coordinators_node_is_lost(slurm, tmp_path, hurry, digest):
    (talking := tmp_path / "talking.py").write_text(JOB.read_text() + "\nprint('It has 1,000 weights.', flush=True)")
    job = Submitted(slurm, tmp_path / "run", *MESH, "--spares", 1, "--set", f"hurry={hurry}", job=talking)
    job.await_event("commit")
    lost_at = time.time()
    slurm.run("scontrol", "update", f"NodeName={slurm.nodes[1]}", "State=DOWN", "Reason=lost")
    eventually(lambda: job.state != "RUNNING" or job.events("commit", lost_at + 2 * SETTLE_S))
    assert job.state == "RUNNING", job.output
    hurry.touch()
    assert job.result()["state_digest"] == digest


@pytest.mark.parametrize("how", ["preemption", "preemption with grace", "time limit"])
def test_a_job_commits_when_it_must_yield_and_resumes_later(slurm, tmp_path, hurry, digest, how):
    job = Submitted(slurm, tmp_path / "run", *MESH, "--set", f"hurry={hurry}", "--commit-every", 10**6)
    job.await_event("step")
    if how == "time limit":
        slurm.run("scontrol", "update", f"JobId={job.job}", "TimeLimit=2")  # The warning is due at once.
    else:
        slurm.run("scontrol", "update", "PartitionName=normal", f"GraceTime={60 if 'grace' in how else 0}")
        slurm.run("sbatch", "--partition=urgent", "--nodes=4", "--cpus-per-task=4", "-o/dev/null", "--wrap=true")
    commit = job.await_event("commit")
    assert commit["step"] == job.events("step")[-1]["step"] < STEPS
    job.await_requeue()
    hurry.touch()
    slurm.run("scontrol", "update", f"JobId={job.job}", "TimeLimit=60")
    assert job.result()["state_digest"] == digest
    assert job.events("resume")[0]["step"] == commit["step"]


def test_an_audit_that_outlasts_its_allocation_goes_on_in_the_next(slurm, tmp_path, monkeypatch):
    monkeypatch.setenv("MARKERS", str(tmp_path))
    slurm.environment["MARKERS"] = str(tmp_path)
    (file := tmp_path / "job.py").write_text(AUDITED_JOB)
    flags = "--mesh", "d=2", "--workers-per-machine", 1
    meshcut_json("train", file, *flags, "--steps", 40, "--run-dir", tmp_path / "run")
    (tmp_path / "hold").touch()
    job = Submitted(slurm, tmp_path / "run", *flags, steps=50, job=file)
    eventually(lambda: (log := open_log(job.run_dir)).latest.step == 50 and log.recheck.checked > 1)
    slurm.run("scontrol", "update", f"JobId={job.job}", "TimeLimit=2")
    eventually(lambda: "CANCELLED AT" in job.output and job.state != "SIGNALING")
    job.await_requeue()
    checked, requeued_at = open_log(job.run_dir).recheck.checked, time.time()
    (tmp_path / "hold").unlink()
    slurm.run("scontrol", "update", f"JobId={job.job}", "TimeLimit=60")
    assert job.result()["committed_step"] == 50 and not open_log(job.run_dir).recheck.is_open
    assert [event["checked"] for event in job.events("data_check", requeued_at)] == [checked, 50]


def test_a_cancelled_job_commits_and_a_failed_one_is_not_requeued(slurm, tmp_path, hurry):
    cancelled = Submitted(slurm, tmp_path / "a", *MESH, "--set", f"hurry={hurry}", "--commit-every", 10**6)
    failing = Submitted(slurm, tmp_path / "b", *MESH, "--set", "fails_at=7")
    cancelled.await_event("step")
    slurm.run("scancel", cancelled.job)
    cancelled.await_end("CANCELLED")
    assert cancelled.status()["committed_step"] == cancelled.events("step")[-1]["step"]
    failing.await_end("FAILED")
    assert "no such shard" in failing.output


class Uncommitted(Exception):
    """A job has ended without committing the steps that it had reported."""


def test_a_job_that_is_interrupted_commits_before_it_is_cancelled(slurm, tmp_path, hurry):
    """Its save is held until it has begun, and Slurm is seen to leave the job running, with no KillWait to meet."""
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\n"
        "def replace(old, new, replace=os.replace):\n"
        f"    while os.path.basename(new).startswith('rank-') and not os.path.exists({str(tmp_path / 'go')!r}):\n"
        f"        open({str(tmp_path / 'saving')!r}, 'w').close(), time.sleep(0.05)\n"
        "    replace(old, new)\n"
        "os.replace = replace\n"
    )
    slurm.environment["PYTHONPATH"] = str(tmp_path)
    flags = *MESH, "--set", f"hurry={hurry}", "--commit-every", 10**6
    (job := Submitted(slurm, tmp_path / "run", *flags, steps=10**6)).await_event("step")
    slurm.run("scancel", "--signal=INT", job.job)
    eventually(lambda: (tmp_path / "saving").exists() and job.state == "RUNNING")
    (tmp_path / "go").touch()
    job.await_end("CANCELLED")
    assert job.status()["committed_step"] == job.events("step")[-1]["step"]
    assert slurm.field(job.job, "RestartCnt") == "0" and "Traceback" not in job.output


@pytest.mark.xfail(strict=True, raises=Uncommitted, reason="Slurm kills a cancelled job after KillWait.")
def test_a_cancelled_job_with_a_long_save_commits(slurm, tmp_path, hurry):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\n"
        "def replace(old, new, replace=os.replace):\n"
        "    time.sleep(100 * os.path.basename(new).startswith('rank-'))\n"
        "    replace(old, new)\n"
        "os.replace = replace\n"
    )
    slurm.environment["PYTHONPATH"] = str(tmp_path)
    flags = "--mesh", "data=1,model=1", "--set", f"hurry={hurry}", "--commit-every", 10**6
    (job := Submitted(slurm, tmp_path / "run", *flags, steps=10**6)).await_event("step")
    slurm.run("scancel", job.job)
    job.await_end("CANCELLED")
    if not open_log(job.run_dir).latest:
        raise Uncommitted


def test_a_coordinators_port_cannot_be_taken_as_it_starts(slurm, tmp_path):
    """Every process that is given the address tries to take it, before any of Meshcut's code runs there."""
    (tmp_path / "sitecustomize.py").write_text(
        "import socket, sys\n"
        "if '--listen' in sys.orig_argv:\n"
        f"    open({str(tmp_path / 'tried')!r}, 'w').close()\n"
        "    host, port = sys.orig_argv[sys.orig_argv.index('--listen') + 1].split(':')\n"
        "    taken = socket.create_server((host, int(port)))\n"
    )
    slurm.environment["PYTHONPATH"] = str(tmp_path)
    job = Submitted(slurm, tmp_path / "run", "--mesh", "data=2,model=1", steps=5)
    assert job.result()["committed_step"] == 5
    assert (tmp_path / "tried").exists() and slurm.field(job.job, "RestartCnt") == "0"


def test_a_job_whose_nodes_are_still_booting_has_not_lost_its_script(monkeypatch):
    """With sbatch's --batch, Slurm chooses the script's node only once they are up."""
    answers = {"squeue": "0|CONFIGURING|None|N/A|1|n/a|cpu[2-3]||/run/job.sbatch|", "scontrol": "cpu2\ncpu3"}
    monkeypatch.setattr(f"{ask_slurm.__module__}.ask_slurm", lambda command, *_: answers[command])
    assert not job_state("2").has_lost_its_script


def test_the_trial_cluster_leaves_no_process_behind(tmp_path):
    noted = tmp_path / "pid"
    with TrialSlurm(nodes=1, cpus=1) as slurm:
        slurm.run("sbatch", "-o/dev/null", f"--wrap=echo $$ > {noted}; sleep 600")
        script = psutil.Process(int(eventually(lambda: noted.exists() and noted.read_text())))
        family = [script, script.parent()]
        assert family[1].name() == "slurmstepd"
    eventually(lambda: all(map(is_gone, family)), patience_s=5)
