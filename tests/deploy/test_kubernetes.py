"""`meshcut submit --kubernetes`, against a real API server and Job controller."""

import base64
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
import yaml

from checker.lab.bucket import SECRET_KEY
from meshcut import commits
from meshcut.deploy.kubernetes import volume
from meshcut.deploy.kubernetes.manifests import Volume, Workload
from meshcut.deploy.roles import Submission
from meshcut.deploy.variables import forwarded
from meshcut.errors import BadInput
from meshcut.storage.kinds import Medium
from tests.commits.support import meshcut, meshcut_json
from tests.deploy.support import assert_no_credentials, submit
from tests.runtime.commands import JOB, eventually
from tests.support.kubernetes import BATCH, CORE, TrialKubernetes

needs_cluster = pytest.mark.needs("etcd", "kube-apiserver", "kubectl", "sshd", "unshare", "process and time namespaces")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (tmp_path / "cluster").mkdir()
    with TrialKubernetes(tmp_path / "cluster") as cluster:
        for name, value in cluster.environment.items():
            monkeypatch.setenv(name, value)
        cluster.start()
        yield cluster


@pytest.fixture
def mount_point():
    """A directory that every user can reach, as those of a pod's volumes are."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        Path(folder).chmod(0o755)
        yield Path(folder)


@needs_cluster
def test_a_job_outlasts_a_drained_leader_and_a_killed_pod(cluster, bucket, slowly, hurry, undisturbed):
    with submit(bucket, *slowly, "--kubernetes", "--image", "trial") as run:
        job = run.result()["job"]
    eventually(lambda: run.events("commit") and len(run.events("coordinator_started")) == 2)
    leader, drained_at = cluster.running()[int(run.events("leading")[-1]["host"].split(".")[1])], time.time()
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": leader.name}}
    cluster.ask(f"{CORE}/pods/{leader.name}/eviction", "POST", eviction)
    assert eventually(lambda: leader.exit_code) == 143
    led_at = eventually(lambda: run.events("leading", drained_at))[0]["time"]
    eventually(lambda: run.events("commit", led_at) and run.events("coordinator_started", drained_at))
    cluster.running()[1 - leader.index].send(signal.SIGKILL)  # The one that is left has a new address.
    hurry.touch()
    eventually(lambda: "Complete" in cluster.conditions(job) and not cluster.running())
    assert meshcut_json("status", bucket)["state_digest"] == undisturbed["state_digest"]
    assert sum(one.index == 2 for one in cluster.containers.values()) == 1, "the other pod was left alone"
    logs = [one.log.read_text() for one in cluster.containers.values()]
    assert_no_credentials(str(cluster.ask(f"{CORE}/pods")), *logs, bucket=bucket)


@needs_cluster
def test_a_pod_does_not_see_an_edit_on_its_volume(mount_point, cluster):
    (source := mount_point / "job.py").write_text(JOB.read_text())
    (claim := cluster.folder / "runs").mkdir()
    (claim / "job.py").write_text("raise KeyError('edited')")
    flags = "--spares", 0, "--workers-per-machine", 4, "--kubernetes", "--image", "x", "--volume", f"runs:{mount_point}"
    with submit(mount_point / "run", *flags, job=source, steps=1) as run:
        job = run.result()["job"]
    ended = eventually(lambda: {"Complete", "Failed"} & {*cluster.conditions(job)})
    assert ended == {"Complete"}, [one.log.read_text() for one in cluster.containers.values()]


@needs_cluster
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_no_pod_starts_a_new_run_over_on_a_node_that_lacks_its_mount(end, mount_point, cluster, slowly):
    """The submitting machine has another directory of that name, and the bare mount point is not even empty."""
    (nodes := cluster.folder / "nodes").joinpath("data").mkdir(parents=True)
    flags = "--spares", 0, "--workers-per-machine", 4, "--kubernetes", "--image", "x", "--volume", mount_point
    with submit(mount_point / "run", *slowly, *flags) as run:
        run.result()
        run.run_dir = nodes / "run"
    eventually(lambda: cluster.running() and "meshcut init" in cluster.running()[0].log.read_text())
    assert os.listdir(nodes) == ["data"]
    meshcut("init", nodes / "run")
    eventually(lambda: run.events("commit"))
    nodes.rename(cluster.folder / "unmounted")
    (nodes / "data").mkdir(parents=True)
    (first := cluster.running()[0]).send(end)
    second = eventually(lambda: next((one for one in list(cluster.containers.values()) if one is not first), None))
    eventually(lambda: "Check that the node has mounted" in second.log.read_text() or (nodes / "run").exists())
    assert os.listdir(nodes) == ["data"]


@pytest.mark.parametrize("run_dir", ["", "run", "alice/run"])
@pytest.mark.parametrize("medium", [Medium.LOCAL_DISK, Medium.UNKNOWN])
def test_a_pod_writes_nothing_at_a_bare_mount_point_whatever_that_holds(run_dir, medium, tmp_path, monkeypatch):
    (shared := tmp_path / "shared").mkdir()
    (node := tmp_path / "node").joinpath("other").mkdir(parents=True)
    monkeypatch.setattr(volume, "medium_of", lambda _: medium)
    volume.create_here(str(shared / run_dir), str(shared))

    def mount(_):
        assert os.listdir(node) == ["other"]
        node.rename(tmp_path / "hidden")
        shared.rename(node)

    run_id = commits.open_log(shared / run_dir).run_id
    monkeypatch.setattr(volume, "say", mount)
    assert run_id and volume.await_run(str(node / run_dir)) == run_id


@pytest.mark.parametrize(
    ("run_dir", "volumes", "run_id", "creates"),
    [
        ("/data/run", [], "", False),
        ("/data/run", ["/data"], "", False),
        ("/data/run", ["claim:/data"], "", True),
        ("/data/nodes/run", ["claim:/data", "/data/nodes"], "", False),
        ("/data/run", ["claim:/data"], "9f3c", False),
        ("gs://lab/7", [], "", True),
    ],
)
def test_only_storage_that_cannot_be_unmounted_is_created_for_the_user(run_dir, volumes, run_id, creates):
    workload = Workload(
        Submission(run_dir, [], "native", 4, 2, 1, run_id=run_id), "x", list(map(Volume.parse, volumes))
    )
    assert ("--creates" in workload.job()["spec"]["template"]["spec"]["containers"][0]["args"]) == creates


@needs_cluster
def test_a_replacement_pod_does_not_begin_a_run_on_a_claim_that_was_emptied(mount_point, cluster, slowly):
    flags = "--spares", 0, "--workers-per-machine", 4, "--kubernetes", "--image", "x", "--volume", f"runs:{mount_point}"
    with submit(mount_point / "run", *slowly, *flags) as run:
        run.result()
        run.run_dir = cluster.folder / "runs" / "run"
    eventually(lambda: run.events("commit"))
    (cluster.folder / "runs").rename(cluster.folder / "lost")
    (first := cluster.running()[0]).send(signal.SIGKILL)
    second = eventually(lambda: next((one for one in list(cluster.containers.values()) if one is not first), None))
    eventually(lambda: "holds no run" in second.log.read_text() or run.run_dir.exists())
    assert not run.run_dir.exists()


@needs_cluster
def test_a_job_fails_if_it_needs_a_pod_that_keeps_failing_but_not_for_evictions(cluster, tmp_path):
    """The patch spares the test Kubernetes' pauses between twenty failures."""
    pod = {"containers": [{"name": "meshcut", "command": ["sh", "-c", "trap 'exit 1' TERM; sleep 9999 & wait"]}]}
    (tmp_path / "patch").write_text(yaml.safe_dump({"spec": {"backoffLimitPerIndex": 0, "template": {"spec": pod}}}))
    with submit(tmp_path / "run", "--spares", 0, "--kubernetes", "--image", "x", "--patch", tmp_path / "patch") as run:
        job = run.result()["job"]
    evicted = eventually(lambda: cluster.running().get(1))
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": evicted.name}}
    cluster.ask(f"{CORE}/pods/{evicted.name}/eviction", "POST", eviction)
    eventually(lambda: cluster.running().get(1, evicted) is not evicted or cluster.conditions(job))
    assert not cluster.conditions(job)
    failing = cluster.running()[1]
    eventually(lambda: failing.send(signal.SIGTERM) or "Failed" in cluster.conditions(job))
    assert Workload(Submission("gs://lab/7", [], "native", 4, 2, 1), "x").job()["spec"]["backoffLimitPerIndex"] == 20


@needs_cluster
def test_on_a_claim_deleting_the_job_commits_and_an_error_fails_it(mount_point, cluster, slowly, hurry):
    def submitted(exit_code=0):
        flags = *slowly, "--set", "fails_at=200", "--commit-every", 1000, "--spares", 0
        with submit(mount_point / "$(POD_IP)", *flags, "--kubernetes", "--image", "x", "--volume", claim) as run:
            run.run_dir = cluster.folder / "runs" / "$(POD_IP)"
            return run, run.refusal() if exit_code else run.result()["job"]

    claim = f"runs:{mount_point}"
    run, job = submitted()
    assert f"in use by the Job {job}" in submitted(2)[1]
    reached = eventually(lambda: run.events("step"))[-1]["step"]
    subprocess.run(["kubectl", "delete", "job", job], check=True)
    eventually(lambda: not any(cluster.ask(f"{CORE}/{kind}")["items"] for kind in ("pods", "secrets")))
    assert run.events("commit")[-1]["step"] >= reached
    hurry.touch()
    submitted()
    eventually(lambda: "Failed" in cluster.conditions(job))
    assert any("no such shard" in one.log.read_text() for one in cluster.containers.values())
    failed = cluster.ask(f"{BATCH}/jobs/{job}")["metadata"]["uid"]
    submitted()
    assert cluster.ask(f"{BATCH}/jobs/{job}")["metadata"]["uid"] != failed

    large = Workload(Submission("gs://lab/Run_" * 9, [], "jax", 512, 8, 1 << 30, uses_gpus=True), "x").job()
    accepted = cluster.ask(f"{BATCH}/jobs?dryRun=All&fieldValidation=Strict", "POST", large)["spec"]
    limits = accepted["template"]["spec"]["containers"][0]["resources"]["limits"]
    assert accepted["completions"] == 66 and limits == {"memory": "20Gi", "nvidia.com/gpu": "8"}


@pytest.mark.needs("kubectl")
def test_a_dry_run_prints_the_patched_manifests_without_credentials(bucket, tmp_path, monkeypatch):
    monkeypatch.setenv("KUBECONFIG", str(tmp_path / "none"))
    (tmp_path / "patch.yaml").write_text("spec: {template: {spec: {serviceAccountName: trainer}}}")
    flags = "--mesh", "data=2,model=2", "--steps", 1, "--run-dir", bucket, "--patch", tmp_path / "patch.yaml"
    said = meshcut("submit", JOB, *flags, "--kubernetes", "--image", "x", "--warning", 300, "--dry-run")
    service, job = yaml.safe_load_all(said[said.index("# Written") :])
    pod = job["spec"]["template"]["spec"]
    assert (pod["serviceAccountName"], pod["terminationGracePeriodSeconds"]) == ("trainer", 300)
    assert pod["subdomain"] == service["metadata"]["name"] and "hand-over" in pod["containers"][0]["args"]
    assert base64.b64encode(SECRET_KEY.encode()).decode() not in said
    assert_no_credentials(said)


def test_a_dry_run_needs_no_store_and_does_not_take_a_key_for_a_path(monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "/dummy+key")
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    flags = "--mesh", "data=2,model=2", "--steps", 1, "--run-dir", "s3://lab/7", "--dry-run"
    said = meshcut("submit", JOB, *flags, "--kubernetes", "--image", "x")
    assert "AWS_SECRET_ACCESS_KEY" in said and "dummy+key" not in said and "AWS_CONFIG_FILE" not in said
    assert "s3://lab/7" in said and "--rehearsal" not in said


def test_only_the_named_stores_variables_go_along(monkeypatch):
    monkeypatch.setenv("HF_TOKEN", "dummy")
    assert not any(name.startswith(("AWS", "HF")) for name in forwarded(["/runs/7", "data=gs://lab/*"], (), False))
    sent = forwarded(["s3://lab/7"], ["HF_TOKEN"], own_credentials=True)
    assert {name for name in sent if name.startswith(("AWS", "HF"))} == {"AWS_ENDPOINT_URL", "AWS_REGION", "HF_TOKEN"}
    with pytest.raises(BadInput, match="only a name") as refusal:
        forwarded([], ["HF_TOKEN=dummy"], False)
    assert "dummy" not in str(refusal.value)


@pytest.mark.needs("mount", "unshare", "mounts")
@pytest.mark.parametrize(
    ("prepare", "check", "is_accepted"),
    [
        ("chmod 777 .", "refuse_if_exposed('run', True)", True),
        ("chmod 644 secret; mount -o remount,ro $PWD", "Secret.read('secret')", True),
        ("chmod 3777 .; chmod 440 secret; mount -o remount,ro $PWD", "Secret.read('secret')", True),
        ("chmod 644 secret", "Secret.read('secret')", False),
        ("mkdir -m 777 open", "refuse_if_exposed('open/run', True)", False),
        ("mkdir run; chown 65533 run", "refuse_if_exposed('run')", False),
    ],
)
def test_only_a_pods_own_volumes_may_be_open_and_only_in_a_pod(prepare, check, is_accepted, mount_point):
    code = f"from meshcut.storage.permissions import refuse_if_exposed; from meshcut.rpc import Secret; {check}"
    for variable, expected in ("KUBERNETES_SERVICE_HOST=127.0.0.1", is_accepted), ("-u KUBERNETES_SERVICE_HOST", False):
        script = f"mount -t tmpfs none {mount_point}; cd {mount_point}; echo {'x' * 32} > secret; {prepare}; "
        command = ["unshare", "--mount", "sh", "-ec", f'{script} env {variable} "$@"', "-", sys.executable, "-c", code]
        errors = subprocess.run(command, capture_output=True, text=True).stderr
        assert errors == "" if expected else "BadInput" in errors


@pytest.mark.parametrize(("first", "code"), [("", 1), ("kill -TERM $PPID; sleep 1;", 143)])
def test_a_pod_that_is_taken_away_and_cannot_commit_does_not_fail_the_job(first, code):
    start = f"subprocess.Popen(['sh', '-c', 'trap \"exit 1\" TERM; sleep 0.5; {first} exit 1'])"
    program = f"import subprocess; from meshcut.deploy.kubernetes import pod; exit(pod._wait_for({start}))"
    assert subprocess.run([sys.executable, "-c", program]).returncode == code
