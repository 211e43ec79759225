"""Creates a run's objects through the user's own `kubectl`, which knows their cluster and how to log in to it."""

import contextlib
import json
import shlex
import subprocess
from pathlib import Path

import yaml

from meshcut.deploy.kubernetes.manifests import SECRET_FILE, Manifest, Workload
from meshcut.deploy.kubernetes.pod import PROJECT_KEY
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Secret
from meshcut.storage.user_cache import cache_folder, write_cached


def job_of(workload: Workload, patch: Path | None) -> Manifest:
    """Returns the Job, with the user's strategic merge patch applied. That needs no cluster."""
    if patch is None:
        return workload.job()
    flags = "--local", "--filename=-", f"--patch-file={patch}", "--output=json"
    patched: Manifest = json.loads(_kubectl(workload, "patch", *flags, given=workload.job()))
    return patched


def describe(workload: Workload, job: Manifest) -> str:
    """Returns the manifests as YAML. In place of the Secret it has a comment that says how to make one."""
    keys = "".join(f' --from-file={name}=<(printf %s "${name}")' for name in workload.private_names)
    keys += f" --from-file={PROJECT_KEY}=<(gzip < {shlex.quote(_kept_for_secret(workload))})"
    namespace = f" --namespace {workload.namespace}" if workload.namespace else ""
    creation = ""
    if workload.may_be_unmounted:
        creation = f"# The pods wait for the run. If it is new: meshcut init {shlex.quote(str(workload.run.run_dir))}\n"
    return (
        "# Written by `meshcut submit --kubernetes`. The Secret is left out. To make it yourself, in bash:\n"
        f"#   kubectl create secret generic {workload.name}{namespace} "
        f"--from-file={SECRET_FILE.name}=<(openssl rand -hex 32){keys}\n"
        f"{creation}{yaml.safe_dump_all([workload.service(), job], sort_keys=False)}"
    )


def _kept_for_secret(workload: Workload) -> str:
    """Returns a file in the user's cache that holds the project's copy. Each run has one, which a dry run replaces."""
    try:
        write_cached(path := cache_folder("kubernetes") / workload.name, workload.project)
    except OSError as error:
        raise BadInput(f"Cannot keep the project's copy in your cache: {error}\nSet XDG_CACHE_HOME.") from None
    return str(path)


def submit(workload: Workload, job: Manifest, secret: Secret) -> None:
    """Creates the three objects. The Job owns the others, so deleting it leaves nothing behind."""
    owned = workload.service(), workload.secret(secret)
    created = json.loads(_kubectl(workload, "create", "--filename=-", "--output=json", given=job))
    owner = {"apiVersion": "batch/v1", "kind": "Job", "name": workload.name, "uid": created["metadata"]["uid"]}
    try:
        for manifest in owned:  # No pod starts before the Secret is there.
            manifest["metadata"]["ownerReferences"] = [owner]
            _kubectl(workload, "create", "--filename=-", given=manifest)
    except BaseException:
        with contextlib.suppress(MeshcutError):
            _kubectl(workload, "delete", f"job/{workload.name}")
        raise


def clear_ended_job(workload: Workload) -> None:
    """Deletes what an earlier submission of the run has left, or raises BadInput if its Job has not ended."""
    listed = _kubectl(workload, "get", "job,service,secret", workload.name, "--ignore-not-found", "--output=json")
    found = {item["kind"]: item for item in json.loads(listed or "{}").get("items", [])}
    conditions = found.get("Job", {}).get("status", {}).get("conditions", [])
    has_ended = any(one["type"] in ("Complete", "Failed") and one["status"] == "True" for one in conditions)
    if "Job" in found and not has_ended:
        raise BadInput(
            f"{workload.run.run_dir} is in use by the Job {workload.name}. Delete that, or choose another --run-dir."
        )
    if found:
        _kubectl(workload, "delete", ",".join(found), workload.name, "--ignore-not-found")


def _kubectl(workload: Workload, *arguments: str, given: Manifest | None = None) -> str:
    command = ["kubectl", *arguments, *[f"--namespace={workload.namespace}"] * bool(workload.namespace)]
    try:
        answer = subprocess.run(command, input=json.dumps(given) if given else "", capture_output=True, text=True)
    except FileNotFoundError:
        raise BadInput("There is no kubectl here. Install it, or print the manifests with --dry-run.") from None
    if answer.returncode:
        raise BadInput(f"`kubectl {arguments[0]}` failed, so nothing was submitted:\n{answer.stderr.strip()}")
    return answer.stdout
