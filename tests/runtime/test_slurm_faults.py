"""A submitted job goes on until it is done, whatever happens to its nodes or to Slurm.

Each scenario has a real Slurm of its own, whose nodes have their own processes and disks. Scenarios mostly wait for
Slurm, so those of a group run side by side.
"""

import contextlib
import errno
import json
import os
import shutil
import signal
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import fields
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from meshcut.deploy.kubernetes.image import check_image
from meshcut.deploy.slurm import allocation
from meshcut.deploy.slurm import job as batch_job
from meshcut.deploy.slurm import watcher as slurm_watcher
from meshcut.deploy.slurm.job import SETTLE_S
from meshcut.deploy.slurm.node import EXIT_PATIENCE_S
from meshcut.deploy.slurm.submitted import Submitted
from meshcut.errors import MeshcutError
from meshcut.runtime import TrainResult, read_events
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import meshcut, meshcut_json
from tests.runtime.commands import JOB, STEPS, eventually, is_gone
from tests.support.needs import needs_etcd, needs_slurm
from tests.support.slurm import SeparateSlurm

pytestmark = [
    pytest.mark.processes,
    needs_slurm,
    needs_etcd,
    pytest.mark.needs("unshare", "nsenter", "mount", "mounts", "process and time namespaces"),
]
THREE_NODES = "--mesh", "data=2,model=1", "--workers-per-machine", 1
ONE_NODE = "--mesh", "data=2,model=1"
ENDED = "COMPLETED", "FAILED", "TIMEOUT", "CANCELLED", "NODE_FAIL", "PREEMPTED"
COMMAND = "-m meshcut.cli"


class Site(contextlib.ExitStack):
    """A scenario's directory, its Slurm and, if the nodes are to keep the shards, its etcd."""

    def __init__(self, directory, digest):
        super().__init__()
        self.directory, self.digest, self.etcd = directory, digest, None

    def start(self, nodes, local_disks=False):
        self.slurm = self.enter_context(SeparateSlurm(nodes))
        if local_disks:
            self.etcd = self.enter_context(TrialCluster(self.directory / "etcd"))
        return self.slurm

    def arguments(self, *more, name="run", job=JOB):
        place = ["--run-dir", self.directory / name]
        if self.etcd:
            place = ["--run-dir", self.slurm.local / name, f"--sbatch=--output={self.directory / name}.log"]
            place += ["--etcd", ",".join(self.etcd.members.endpoints), "--secret-file", self.etcd.secret_file]
        pace = "--set", f"hurry={self.directory / 'hurry'}", "--set", "pace_s=0.5", "--commit-every", 4
        return "submit", job, "--steps", STEPS, *place, *pace, *more

    def refusal(self, *more, **options):
        return meshcut(*self.arguments(*more, **options), exit_code=2, environment=self.slurm.environment)

    def watchers(self):
        found = []
        for process in self.slurm.processes():
            with contextlib.suppress(psutil.Error):
                parent = psutil.Process(process.ppid() or 1)  # A child has the watcher's command line until its exec.
                found += [process] * (slurm_watcher.__name__ in set(process.cmdline()) - set(parent.cmdline()))
        return found

    def running_first(self, code):
        """Returns the variable with which every Python process of a job runs this code as it starts."""
        (self.directory / "sitecustomize.py").write_text(code)
        return {"PYTHONPATH": os.pathsep.join([str(self.directory), os.getenv("PYTHONPATH", "")])}

    def edited_job(self, name, under_slurm):
        (path := self.directory / f"{name}.py").write_text(
            f"{JOB.read_text()}\nif 'SLURM_JOB_ID' in os.environ: {under_slurm}"
        )
        return path


class Job:
    def __init__(self, site, *more, name="run", job=JOB, watched=False, **variables):
        """Unless it is `watched`, the job must do without its watcher, as after a restart of the login node."""
        self.site, self.slurm, self.name = site, site.slurm, name
        arguments = site.arguments(*more, name=name, job=job)
        self.id = meshcut_json(*arguments, environment=self.slurm.environment | variables)["job"]
        if not watched:
            for watcher in site.watchers():
                with contextlib.suppress(psutil.Error):
                    watcher.kill()

    def field(self, name):
        return self.slurm.field(self.id, name)

    @property
    def nodes(self):
        return self.slurm.run("scontrol", "show", "hostnames", self.field("NodeList")).split()

    @property
    def output(self):
        path = self.site.directory / (f"{self.name}.log" if self.site.etcd else f"{self.name}/slurm.log")
        return path.read_text() if path.exists() else ""

    def events(self, name, since=0.0):
        places = map(self.slurm.disk, self.slurm.nodes) if self.site.etcd else [self.site.directory]
        events = (event for place in places for event in read_events(place / self.name))
        return [event for event in events if event["event"] == name and event["time"] >= since]

    def until(self, condition):
        """Waits for something that must happen while the job is still going."""

        def has_happened():
            state, found = self.field("State"), condition()
            assert found or state not in ENDED, f"the job is {state}"
            return found or time.sleep(0.3)

        return eventually(has_happened)

    def await_commit(self):
        since = time.time()
        self.until(lambda: self.events("step", since) and self.events("commit", since))

    def limit_time(self, limit):
        self.slurm.run("scontrol", "update", f"JobId={self.id}", limit)

    @contextlib.contextmanager
    def requeued(self):
        """What happens in the block must send the job back to the queue."""
        restarts = self.field("RestartCnt")
        yield
        self.until(lambda: self.field("RestartCnt") != restarts)

    def await_end(self, state):
        self.until(lambda: self.field("State") in ENDED)
        assert self.field("State") == state, self.output

    def finish(self):
        (self.site.directory / "hurry").touch()
        self.await_end("COMPLETED")
        result = json.loads(self.output.splitlines()[-1])
        assert (result["committed_step"], result["state_digest"]) == (STEPS, self.site.digest.result())
        assert self.slurm.run("squeue", "--noheader", f"--jobs={self.id}") == ""

    def cancel(self, alive):
        self.slurm.run("scancel", self.id)
        self.await_end("CANCELLED")
        eventually(lambda: not any(self.slurm.processes_on(node, "meshcut") for node in alive))
        assert self.field("State") == "CANCELLED" and self.slurm.run("squeue", "--noheader") == ""

    def stop_while_the_controller_is_away(self):
        nodes, said = self.nodes, len(self.output)
        self.slurm.stop_controller()
        for node in nodes:
            for process in self.slurm.processes_on(node, COMMAND):
                with contextlib.suppress(psutil.Error):
                    if process.cmdline()[1:4] == ["-P", *COMMAND.split()]:
                        process.terminate()
        eventually(lambda: "Unable to contact slurm controller" in self.output[said:])
        self.slurm.start_controller()


def the_first_node_is_lost(site):
    slurm, job = site.start(4), Job(site, *THREE_NODES)
    job.await_commit()
    with job.requeued():
        slurm.power_off("cpu0")
        job.await_commit()  # The standby trains on until Slurm notices.
        slurm.mark_down("cpu0")
    job.await_commit()
    slurm.power_off(first := job.field("BatchHost"))
    job.slurm.run("scancel", job.id)
    slurm.mark_down(first)
    job.cancel(alive=set(slurm.nodes) - {"cpu0", first})


def a_slurmd_is_slow_to_take_the_warning(site):
    slurm, job = site.start(3), Job(site, *THREE_NODES, "--commit-every", 10**6)
    job.until(lambda: job.events("step"))
    with job.requeued():
        slurm.slurmd("cpu2").suspend()
        job.limit_time("TimeLimit=2")  # The warning is due at once.
        job.until(lambda: job.events("commit"))
    slurm.slurmd("cpu2").resume()
    job.cancel(alive=slurm.nodes)


def the_controller_is_away_as_the_job_stops(site):
    site.start(1)
    job = Job(site, *ONE_NODE)
    job.await_commit()
    with job.requeued():
        job.stop_while_the_controller_is_away()


def the_time_limit_comes_during_a_step(site):
    site.start(1)
    job = Job(site, "--mesh", "data=1,model=1", "--set", "busy_at=5", "--sbatch=--time=60")
    job.await_commit()
    with job.requeued():
        job.limit_time("EndTime=now+10")


def a_node_is_lost_after_a_spare_has_failed(site):
    slurm = site.start(3)
    (site.directory / "run").mkdir()
    slurm.run_on("cpu2", "mount", "-n", "-t", "tmpfs", "none", str(site.directory / "run"))
    job = Job(site, *THREE_NODES)
    job.await_commit()
    job.until(lambda: "Cannot read the secret file" in job.output)
    with job.requeued():
        slurm.power_off("cpu1")
        slurm.mark_down("cpu1")


def the_first_node_is_lost_before_any_command_has_started(site):
    slurm = site.start(3, local_disks=True)
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    job = Job(site, *ONE_NODE)
    for member in site.etcd.processes.values():
        member.kill()
    slurm.run("scontrol", "update", "PartitionName=normal", "State=UP")
    job.until(lambda: "waiting for the commit log" in job.output and slurm.processes_on("cpu1", "slurm.node"))
    with job.requeued():
        slurm.power_off("cpu0")
        slurm.mark_down("cpu0")


def the_script_is_killed(site):
    slurm, job = site.start(1), Job(site, *ONE_NODE)
    job.await_commit()
    with job.requeued():
        for process in slurm.processes_on("cpu0", "deploy.slurm.job"):
            process.kill()
    job.await_commit()


def it_is_cancelled_through_its_batch_script(site):
    slurm, job = site.start(1), Job(site, *ONE_NODE)
    job.await_commit()
    slurm.run("scancel", "--batch", job.id)
    job.until(lambda: job.field("State") in ENDED or job.field("RestartCnt") != "0")
    assert job.field("RestartCnt") == "0" and slurm.run("squeue", "--noheader") == ""


def the_coordinators_exit_long_after_the_agents(site):
    """So it is with a job that uploads its metrics as Python exits."""
    site.start(3)
    slow = f"import atexit, sys; 'train' in sys.argv and atexit.register(time.sleep, {SETTLE_S + 5})"
    (site.directory / "hurry").touch()
    job = Job(site, *THREE_NODES, "--mesh", "data=3,model=1", "--spares", 0, job=site.edited_job("slow", slow))
    job.until(lambda: job.field("RestartCnt") != "0" or job.field("State") == "COMPLETED")
    assert job.field("RestartCnt") == "0", job.output


def it_is_preempted_again_and_again_while_it_starts(site):
    slurm, starting = site.start(1), site.directory / "starting"
    variables = site.running_first(
        "import os, time\n"
        f"if 'SLURM_STEP_ID' in os.environ and not os.path.exists({str(site.directory / 'hurry')!r}):\n"
        f"    open({str(starting)!r}, 'w').close(), time.sleep(600)\n"
    )
    job = Job(site, *ONE_NODE, **variables)
    for _ in range(5):  # As many allocations that had ended by themselves would end the job.
        job.until(starting.exists)
        starting.unlink()
        with job.requeued():
            slurm.preempt(["cpu0"])
    job.until(starting.exists)


def the_last_allocation_is_still_alive(site):
    slurm, job = site.start(6), Job(site, *THREE_NODES)
    job.await_commit()
    old = job.nodes
    with job.requeued():
        for node in old:
            slurm.slurmd(node).kill()
            for process in slurm.processes_on(node, "slurm.job"):  # It must not depend on the script.
                process.suspend()
        slurm.mark_down(*old)
    job.until(lambda: [event for event in job.events("coordinator_started") if event["host"] not in old])
    assert not [process for node in old for process in slurm.processes_on(node, "services.coordinator")]
    job.finish()


def the_last_allocation_is_frozen_with_the_lock(site):
    slurm, job = site.start(2), Job(site, *ONE_NODE)
    job.await_commit()
    frozen = slurm.processes_on("cpu0")
    for process in frozen:
        with contextlib.suppress(psutil.Error):
            process.send_signal(signal.SIGSTOP)
    slurm.mark_down("cpu0")
    job.until(lambda: "waiting for the command that is still using" in job.output)
    for process in frozen:
        with contextlib.suppress(psutil.Error):
            process.send_signal(signal.SIGCONT)
    job.until(lambda: [event for event in job.events("worker_started") if event["host"] == "cpu1"])
    assert job.field("RestartCnt") == "1"


def a_second_job_is_refused_or_else_replaces_the_first(site):
    slurm = site.start(2)
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    job = Job(site, *ONE_NODE, "--sbatch=--job-name=one")
    assert "in use by Slurm job" in site.refusal(*ONE_NODE, "--sbatch=--job-name=two")
    slurm.run("scontrol", "update", "PartitionName=normal", "State=UP")
    job.await_commit()
    second = slurm.run("sbatch", "--parsable", "--job-name=two", str(site.directory / "run" / "job.sbatch"))
    job.await_end("FAILED")
    assert f"Slurm job {second}, restart 0, has taken over" in job.output
    job.id = second
    job.await_commit()


def a_second_job_in_another_directory_names_the_same_log(site):
    site.start(2, local_disks=True)
    job = Job(site, *ONE_NODE, "--etcd-name", "sweep")
    job.await_commit()
    assert f"in use by Slurm job {job.id} " in site.refusal(*ONE_NODE, "--etcd-name", "sweep", name="other")


def no_allocation_gets_anywhere(site):
    """One job is killed, and the other prints what looks like a result and exits with 0."""
    site.start(2)
    result = json.dumps(dict.fromkeys(field.name for field in fields(TrainResult)) | {"committed_step": STEPS})
    endings = {"killed": "os.kill(os.getpid(), 9)", "boastful": f"print({result!r}, flush=True), os._exit(0)"}
    jobs = [Job(site, *ONE_NODE, name=name, job=site.edited_job(name, how)) for name, how in endings.items()]
    for job in jobs[::-1]:
        for restarts in range(5):
            job.until(lambda job=job, restarts=restarts: int(job.field("RestartCnt")) > restarts)
        job.await_end("FAILED")
        assert job.field("RestartCnt") == "5", job.output
        assert "5 allocations in a row have committed nothing" in job.output
    assert "was killed by signal 9" in jobs[0].output


def the_path_has_one_of_slurms_patterns(site):
    site.start(1)
    job = Job(site, *ONE_NODE, name="50%sample")
    job.await_commit()
    assert (site.directory / job.name / "slurm.log").exists()
    assert "backslash" in site.refusal(*ONE_NODE, name="a\\b")


def other_nodes_are_free_but_have_no_shards(site):
    slurm, job = site.start(6, local_disks=True), Job(site, *THREE_NODES)
    job.await_commit()
    with job.requeued():
        urgent = slurm.preempt(first := job.nodes, "sleep 600")
    job.until(lambda: "The job waits for" in job.output and job.field("State") == "PENDING")
    assert job.field("ReqNodes")

    # This is the job that Slurm has requeued with nobody there to ask for those nodes.
    with job.requeued():
        slurm.run("scontrol", "update", f"JobId={job.id}", "ReqNodeList=")
    job.until(lambda: job.field("ReqNodes") and job.field("State") == "PENDING")
    assert "these nodes do not hold the latest commit" in job.output

    # A holder dies while the job waits, and a new submission does without it.
    lost = slurm.run("scontrol", "show", "hostnames", job.field("ReqNodes")).split()[0]
    assert lost in first
    slurm.power_off(lost)
    slurm.mark_down(lost)
    slurm.run("scancel", job.id)
    job.await_end("CANCELLED")
    job = Job(site, *THREE_NODES)
    slurm.run("scancel", urgent)
    job.finish()


def the_mesh_fits_on_fewer_nodes_than_its_copies(site):
    site.start(2, local_disks=True)
    job = Job(site, *ONE_NODE)
    assert job.field("NumNodes") == "2"
    assert "Give --copies 1" in site.refusal("--mesh", "data=1,model=1", name="other")
    assert "the cluster has 2" in site.refusal("--mesh", "data=2,model=2", "--copies", 3, name="other")
    job.await_commit()


def a_node_that_the_job_had_asked_for_is_lost(site):
    slurm, job = site.start(4, local_disks=True), Job(site, *ONE_NODE)
    for lost in ("cpu1", "cpu0"):
        job.await_commit()
        with job.requeued():
            slurm.power_off(lost)
            slurm.mark_down(lost)
        job.until(lambda: job.field("State") == "RUNNING")
    job.finish()
    eventually(lambda: slurm.run("squeue", "--noheader") == "")


def lose_a_holder_of_a_waiting_job(site, watched):
    slurm, job = site.start(3, local_disks=True), Job(site, *ONE_NODE, watched=watched)
    job.await_commit()
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    with job.requeued():
        slurm.run("scontrol", "requeue", job.id)
    job.until(lambda: job.field("State") == "PENDING" and job.field("ReqNodes"))
    slurm.power_off("cpu1")
    slurm.mark_down("cpu1")
    slurm.run("scontrol", "update", "PartitionName=normal", "State=UP")
    return job


def a_holder_is_lost_while_the_job_waits(site):
    job = lose_a_holder_of_a_waiting_job(site, watched=True)
    job.until(lambda: job.field("State") == "RUNNING")
    job.finish()


def cancel_a_job_that_has_lost_a_node(site, watched):
    """The queue stands still, so its errand cannot run."""
    slurm, job = site.start(2, local_disks=True), Job(site, *ONE_NODE, watched=watched)
    job.await_commit()
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    with job.requeued():
        slurm.power_off("cpu1")
        slurm.mark_down("cpu1")
    job.until(lambda: job.field("State") == "PENDING")
    slurm.run("scancel", job.id)
    job.await_end("CANCELLED")


def it_is_cancelled_while_its_errand_waits(site):
    cancel_a_job_that_has_lost_a_node(site, watched=True)
    eventually(lambda: not site.watchers() or time.sleep(0.3))
    assert site.slurm.run("squeue", "--noheader") == ""


def slurm_forgets_the_job_and_gives_its_number_to_another(site):
    slurm = site.start(2, local_disks=True)
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    job = Job(site, *ONE_NODE, watched=True)
    (watcher,) = site.watchers()
    watcher.suspend()
    slurm.stop_controller()
    shutil.rmtree(slurm.root / "state")
    (slurm.root / "state").mkdir()
    slurm.start_controller()
    slurm.mark_down("cpu1")
    assert slurm.run("sbatch", "--parsable", "--nodelist=cpu1", "-o/dev/null", "--wrap=true") == job.id
    watcher.resume()
    eventually(lambda: is_gone(watcher) or job.field("ReqNodes") != "cpu1" or time.sleep(0.3))
    assert (job.field("State"), job.field("ReqNodes")) == ("PENDING", "cpu1")


def the_watcher_is_announced_and_holds_no_directory(site):
    slurm = site.start(3)
    slurm.run("scontrol", "update", "PartitionName=normal", "State=DOWN")
    said = meshcut(*site.arguments(*THREE_NODES), environment=slurm.environment)
    (watcher,) = site.watchers()
    assert f"{slurm_watcher.__name__}, stays on this machine" in said and watcher.cwd() == "/"
    slurm.run("scancel", "--partition=normal")
    eventually(lambda: is_gone(watcher))


def lose_the_first_node_before_any_step_has_started(site, watched):
    slurm, starting = site.start(3), site.directory / "starting"
    is_stuck = "'SLURM_JOB_ID' in os.environ" if watched else "os.environ.get('SLURMD_NODENAME') == 'cpu0'"
    variables = site.running_first(
        f"import os, time\nif {is_stuck}: open({str(starting)!r}, 'w').close(), time.sleep(600)\n"
    )
    job = Job(site, *THREE_NODES, watched=watched, **variables)
    job.until(lambda: starting.exists() and (watched or slurm.processes_on("cpu1", "slurm.sentinel")))
    slurm.power_off("cpu0")
    slurm.mark_down("cpu0")
    return job


def the_first_node_is_lost_before_any_step_has_started(site):
    job = lose_the_first_node_before_any_step_has_started(site, watched=True)
    job.until(lambda: job.field("RestartCnt") != "0")


def the_command_hangs_as_it_exits(site):
    site.start(1)
    variables = site.running_first(
        "import subprocess\n"  # For a node's program, a quarter of an hour is a second.
        "wait = subprocess.Popen.wait\n"
        f"subprocess.Popen.wait = lambda self, timeout=None: wait(self, 1 if timeout == {EXIT_PATIENCE_S} else timeout)"
    )
    hangs = site.edited_job("hangs", "import atexit, sys; 'train' in sys.argv and atexit.register(time.sleep, 10**6)")
    job = Job(site, *ONE_NODE, job=hangs, **variables)
    job.finish()
    assert job.field("RestartCnt") == "0" and "has not exited" in job.output


def everything_happens_to_a_shared_directory(site, local_disks=False):
    slurm, job = site.start(5, local_disks), Job(site, *THREE_NODES, watched=True)
    job.await_commit()
    with job.requeued():
        slurm.preempt(job.nodes)
    job.await_commit()
    with job.requeued():
        job.limit_time("TimeLimit=2")
    job.limit_time("TimeLimit=60")
    job.await_commit()
    with job.requeued():
        slurm.power_off(first := job.field("BatchHost"))
        slurm.mark_down(first)
    job.until(lambda: job.field("State") == "RUNNING")
    job.await_commit()
    with job.requeued():
        job.stop_while_the_controller_is_away()
    job.finish()


def everything_happens_to_local_disks(site):
    everything_happens_to_a_shared_directory(site, local_disks=True)


GROUPS = {
    "everything": [everything_happens_to_a_shared_directory, everything_happens_to_local_disks],
    "requeueing": [
        the_first_node_is_lost,
        a_slurmd_is_slow_to_take_the_warning,
        the_controller_is_away_as_the_job_stops,
        the_time_limit_comes_during_a_step,
        it_is_preempted_again_and_again_while_it_starts,
    ],
    "start and end": [
        the_first_node_is_lost_before_any_command_has_started,
        the_script_is_killed,
        it_is_cancelled_through_its_batch_script,
        the_coordinators_exit_long_after_the_agents,
        the_command_hangs_as_it_exits,
    ],
    "watcher": [
        a_holder_is_lost_while_the_job_waits,
        it_is_cancelled_while_its_errand_waits,
        the_first_node_is_lost_before_any_step_has_started,
        slurm_forgets_the_job_and_gives_its_number_to_another,
        the_watcher_is_announced_and_holds_no_directory,
    ],
    "two allocations": [
        the_last_allocation_is_still_alive,
        the_last_allocation_is_frozen_with_the_lock,
        a_second_job_is_refused_or_else_replaces_the_first,
        a_second_job_in_another_directory_names_the_same_log,
        no_allocation_gets_anywhere,
    ],
    "disks": [
        other_nodes_are_free_but_have_no_shards,
        a_node_that_the_job_had_asked_for_is_lost,
        the_mesh_fits_on_fewer_nodes_than_its_copies,
        a_node_is_lost_after_a_spare_has_failed,
        the_path_has_one_of_slurms_patterns,
    ],
}


@pytest.mark.parametrize("group", GROUPS)
def test_a_submitted_job_goes_on_until_it_is_done(group, tmp_path):
    def undisturbed():
        return meshcut_json("train", JOB, *THREE_NODES, "--steps", STEPS, "--run-dir", tmp_path / "run")["state_digest"]

    def play(scenario):
        (directory := tmp_path / scenario.__name__).mkdir()
        try:
            with Site(directory, digest) as site:
                scenario(site)
        except Exception:
            outputs = "".join(path.read_text()[-3000:] for path in directory.rglob("*.log"))
            return f"{scenario.__name__} failed:\n{traceback.format_exc()}{outputs}"

    with ThreadPoolExecutor(1 + len(GROUPS[group])) as threads:
        digest = threads.submit(undisturbed)
        failures = list(filter(None, threads.map(play, GROUPS[group])))
    if failures:
        pytest.fail("\n\n".join(failures), pytrace=False)


class StillQueued(Exception):
    """A known issue has shown, as opposed to a failure on the way there."""


@pytest.mark.xfail(reason="a known issue", strict=True, raises=StillQueued)
def test_with_no_watcher_a_waiting_job_does_without_a_holder_that_is_lost(tmp_path):
    with Site(tmp_path, None) as site:
        job = lose_a_holder_of_a_waiting_job(site, watched=False)
        job.until(lambda: job.field("State") == "RUNNING" or "ReqNodeNotAvail" in job.field("Reason"))
        if job.field("State") != "RUNNING":
            raise StillQueued


@pytest.mark.xfail(reason="a known issue", strict=True, raises=StillQueued)
def test_with_no_watcher_scancel_leaves_no_errand(tmp_path):
    with Site(tmp_path, None) as site:
        cancel_a_job_that_has_lost_a_node(site, watched=False)
        if "meshcut-nodes-for" in site.slurm.run("squeue", "--noheader", "--format=%j"):
            raise StillQueued


def test_with_no_watcher_a_job_that_loses_its_first_node_at_once_is_requeued(tmp_path):
    with Site(tmp_path, None) as site:
        job = lose_the_first_node_before_any_step_has_started(site, watched=False)
        job.until(lambda: job.field("RestartCnt") != "0")


@pytest.mark.xfail(reason="Nothing runs on another node before that.", strict=True, raises=StillQueued)
def test_with_no_watcher_a_loss_before_the_first_srun_is_noticed(tmp_path):
    (programs := tmp_path / "programs").mkdir()
    (programs / "srun").write_text(f"#!/bin/sh\ntouch {programs}/called\nexec sleep 600\n")
    (programs / "srun").chmod(0o755)
    with Site(tmp_path, None) as site:
        slurm = site.start(3)
        job = Job(site, *THREE_NODES, PATH=f"{programs}{os.pathsep}{os.environ['PATH']}")
        job.until((programs / "called").exists)
        slurm.power_off("cpu0")
        slurm.mark_down("cpu0")
        time.sleep(2 * SETTLE_S)
        if job.field("State") == "RUNNING" and job.field("RestartCnt") == "0":
            raise StillQueued


def test_a_job_trains_the_submitted_text_although_sbatchs_answer_was_lost(tmp_path):
    (programs := tmp_path / "programs").mkdir()
    (programs / "sbatch").write_text(f'#!/bin/sh\n{shutil.which("sbatch")} "$@"\nexit 1\n')
    (programs / "sbatch").chmod(0o755)
    with Site(tmp_path, None) as site:
        slurm, job = site.start(1), Path(shutil.copy(JOB, tmp_path))
        arguments = site.arguments(*ONE_NODE, "--steps", 1, "--sbatch=--hold", "--sbatch=--job-name=other", job=job)
        meshcut(*arguments, exit_code=1, environment=slurm.environment | {"PATH": f"{programs}:{os.environ['PATH']}"})
        assert "in use by Slurm job" in site.refusal(*ONE_NODE)
        job.write_text("raise KeyError")
        slurm.run("scontrol", "release", "1")
        eventually(lambda: slurm.field("1", "State") in ENDED)
        assert slurm.field("1", "State") == "COMPLETED"


def test_an_allocation_begins_on_a_full_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(allocation, "_ask", lambda _: Mock(restarts=0))
    monkeypatch.setattr("meshcut.commits.log.files.publish", Mock(side_effect=OSError(errno.ENOSPC, "It is full")))
    begun = allocation.Allocation(allocation.SubmittedRun(str(tmp_path), 1, None, None), "1", 0, ("a",), False)
    begun.begin()
    assert begun.record_at is None
    check_image(str(tmp_path), "a pod")


def test_a_job_does_not_wait_for_ever_for_a_store_that_refuses_its_keys(tmp_path, monkeypatch):
    monkeypatch.setattr(batch_job, "REFUSAL_PATIENCE_S", 0.0, raising=False)
    storage = Mock(read_file=Mock(side_effect=OSError(errno.EKEYREJECTED, "the store answers 403")))
    with pytest.raises(MeshcutError, match=r"403.*submit the run again"):
        batch_job._Script._with_log(Mock(_pause=Mock(side_effect=[None] * 3)), lambda: Submitted.read(storage, "", ""))


def test_the_watcher_of_an_array_stays_until_its_last_task_has_ended(tmp_path):
    with Site(tmp_path, None) as site:
        slurm, job = site.start(3), Job(site, *THREE_NODES, "--sbatch=--array=1-2%1", watched=True)
        eventually(lambda: "RUNNING" in slurm.run("squeue", "--noheader", "--format=%T"))
        time.sleep(slurm_watcher.ASK_EVERY_S + 2)
        assert site.watchers()
        slurm.run("scancel", job.id)
        eventually(lambda: not site.watchers())


def test_a_second_job_for_the_same_log_is_refused_before_the_first_has_started(tmp_path):
    with Site(tmp_path, None) as site:
        slurm, held = site.start(2, local_disks=True), (*ONE_NODE, "--etcd-name", "sweep", "--sbatch=--hold")
        Job(site, *held)
        try:
            assert "in use by Slurm job" in site.refusal(*held, name="other")
        finally:
            if len(slurm.run("squeue", "--noheader").splitlines()) == 2:
                raise StillQueued


class EndedEarly(Exception):
    """A known issue has ended a job for good."""


@pytest.mark.xfail(reason="a known issue", strict=True, raises=EndedEarly)
def test_a_job_whose_scripts_shell_is_killed_is_requeued(tmp_path):
    with Site(tmp_path, None) as site:
        slurm, job = site.start(1), Job(site, *ONE_NODE)
        job.await_commit()
        slurm.processes_on("cpu0", "slurm_script")[0].kill()
        job.until(lambda: job.field("State") in ENDED or job.field("RestartCnt") != "0")
        if job.field("State") == "FAILED":
            raise EndedEarly


class LeftBehind(Exception):
    """A process has outlived its command."""


def test_a_job_that_may_shrink_keeps_its_allocation_when_it_loses_a_node(tmp_path):
    with Site(tmp_path, None) as site:
        slurm = site.start(3)
        flags = "--workers-per-machine", 1, "--spares", 0, "--min-workers", 2, "--shrink-after", 1
        job = Job(site, "--mesh", "data=3,model=1", *flags)
        job.until(lambda: any(event["rank"] == 2 for event in job.events("worker_started")))
        job.await_commit()
        slurm.power_off("cpu2")
        slurm.mark_down("cpu2")
        job.until(lambda: job.events("resized") and "is left with 2 nodes" in job.output)
        time.sleep(SETTLE_S)  # Without the flag it would have gone back to the queue by then.
        job.await_commit()
        assert job.field("RestartCnt") == "0"
        with job.requeued():
            slurm.power_off("cpu1")
            slurm.mark_down("cpu1")


@pytest.mark.xfail(reason="a known issue", strict=True, raises=LeftBehind)
def test_no_process_outlives_submit(tmp_path):
    with Site(tmp_path, None) as site:
        site.start(3).run("scontrol", "update", "PartitionName=normal", "State=DOWN")
        Job(site, *THREE_NODES, watched=True)
        if site.watchers():
            raise LeftBehind
