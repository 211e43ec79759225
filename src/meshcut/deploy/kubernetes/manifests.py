"""Writes the objects of a run: an Indexed Job with one pod for each machine, a headless Service and a Secret.

The Service gives pod 0 the name NAME-0.NAME, which its replacement takes over. Kubernetes only places and replaces
pods, one at a time. Detecting faults and recovering stay with Meshcut, so the other pods keep their warm workers.
"""

import base64
import functools
import gzip
import os
import re
import signal
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from meshcut.deploy.kubernetes import pod
from meshcut.deploy.roles import Submission, coordinators_for, job_name
from meshcut.deploy.variables import public
from meshcut.errors import BadInput
from meshcut.rpc import Secret
from meshcut.storage.kinds import bucket_url

Manifest = dict[str, Any]

CONTAINER = "meshcut"
FIRST_PORT = 7000
SECRET_FILE = Path("/etc/meshcut/secret")
MOST_SOURCE_BYTES = 1_000_000
"""A Secret holds 1 MiB, and the variables need some of that."""
SHARED_MEMORY_BYTES = 1 << 30
"""The size of /dev/shm for each GPU, or for a pod that has none. NCCL needs far more than the usual 64 MiB."""
MOST_FAILURES = 20
"""An index is given up after this many failures, which takes Kubernetes 90 minutes. Evictions do not count."""


class Volume(NamedTuple):
    """A directory that all pods share."""

    path: str
    claim: str | None
    """The name of a PersistentVolumeClaim, or None if every node has mounted the directory at this path."""

    @staticmethod
    def parse(text: str) -> "Volume":
        """Parses the value of --volume, which is CLAIM:PATH or PATH."""
        claim, _, path = ("", "", text) if text.startswith("/") else text.partition(":")
        if not path.startswith("/"):
            raise BadInput(f"--volume {text} has no absolute path. Write it as CLAIM:/PATH, or /PATH for the nodes'.")
        return Volume(os.path.normpath(path), claim or None)

    @property
    def source(self) -> Manifest:
        """Its description in a pod. A node that lacks the directory starts no pod, rather than an empty run."""
        if self.claim:
            return {"persistentVolumeClaim": {"claimName": self.claim}}
        return {"hostPath": {"path": self.path, "type": "Directory"}}


@dataclass(frozen=True)
class Workload:
    """Everything that goes into the manifests."""

    run: Submission
    image: str
    volumes: Sequence[Volume] = ()
    variables: Mapping[str, str] = field(default_factory=dict, repr=False)
    namespace: str | None = None
    named: Sequence[str] = ()
    """The variables that --env has named."""

    @property
    def name(self) -> str:
        """The name of all three objects. It is a DNS label, with room for a pod's index."""
        words, _, checksum = job_name(self.run.run_dir).rpartition("-")
        return f"{re.sub('[^a-z0-9]+', '-', words.lower())[:44].rstrip('-')}-{checksum}"

    @property
    def pods(self) -> int:
        """How many pods run at once."""
        return self.run.machines + self.run.spare_machines

    @property
    def private_names(self) -> list[str]:
        """The variables whose values are only in the Secret."""
        return [name for name in self.variables if name not in public(self.variables, self.named)]

    @property
    def uses_nodes_directory(self) -> bool:
        """Whether no volume holds the run directory, so that it must be on a file system which the nodes share."""
        run_dir = self.run.run_dir
        return not bucket_url(run_dir) and not any(Path(run_dir).is_relative_to(one.path) for one in self.volumes)

    @property
    def nodes_volume(self) -> str | None:
        """The path of the volume that holds the run directory, if that is a directory of the nodes."""
        around = [one for one in self.volumes if Path(self.run.run_dir).is_relative_to(one.path)]
        innermost = max(around, key=lambda one: len(one.path), default=None)
        return innermost.path if innermost and not innermost.claim else None

    @property
    def may_be_unmounted(self) -> bool:
        """Whether a pod could find a bare mount point in place of the run. A claim or a bucket is never one."""
        return self.uses_nodes_directory or self.nodes_volume is not None

    @functools.cached_property
    def project(self) -> bytes:
        """The project's copy. A pod takes the files for which it has no room from its image, if they are the same."""
        return msgspec.msgpack.encode(self.run.code.within(MOST_SOURCE_BYTES))

    def service(self) -> Manifest:
        """Returns the Service. Pods must find each other before any is ready."""
        spec = {"clusterIP": "None", "publishNotReadyAddresses": True, "selector": self._labels()}
        return {"apiVersion": "v1", "kind": "Service", "metadata": self._metadata(), "spec": spec}

    def secret(self, secret: Secret) -> Manifest:
        """Returns the Secret, which must never be printed."""
        values = {name: os.fsencode(self.variables[name]) for name in self.private_names}
        values |= {SECRET_FILE.name: secret.key, pod.PROJECT_KEY: gzip.compress(self.project)}
        data = {name: base64.b64encode(value).decode() for name, value in values.items()}
        return {"apiVersion": "v1", "kind": "Secret", "metadata": self._metadata(), "data": data}

    def job(self) -> Manifest:
        """Returns the Job. It succeeds with the first coordinator, since a pod that starts after the end never does."""
        has_failed = {"containerName": CONTAINER, "operator": "In", "values": [pod.RUN_FAILED]}
        was_stopped = {"containerName": CONTAINER, "operator": "In", "values": [128 + signal.SIGTERM]}
        rules = [
            {"action": "FailJob", "onExitCodes": has_failed},
            {"action": "Ignore", "onExitCodes": was_stopped},
            {"action": "Ignore", "onPodConditions": [{"type": "DisruptionTarget", "status": "True"}]},
        ]
        leaders = ",".join(map(str, range(len(self._coordinators()))))
        spec = {
            "completionMode": "Indexed",
            "completions": self.pods,
            "parallelism": self.pods,
            "backoffLimitPerIndex": MOST_FAILURES,
            "maxFailedIndexes": min(self.pods - self.run.fewest_machines, len(self._coordinators()) - 1),
            "podFailurePolicy": {"rules": rules},
            "successPolicy": {"rules": [{"succeededIndexes": leaders, "succeededCount": 1}]},
            "template": {"metadata": {"labels": self._labels()}, "spec": self._pod()},
        }
        return {"apiVersion": "batch/v1", "kind": "Job", "metadata": self._metadata(), "spec": spec}

    def _shared(self) -> list[Volume]:
        return [*self.volumes, *[Volume(str(self.run.run_dir), None)] * self.uses_nodes_directory]

    def _is_shared(self, path: str) -> bool:
        return any(Path(path).is_relative_to(volume.path) for volume in self._shared())

    def _labels(self) -> dict[str, str]:
        return {"app.kubernetes.io/name": "meshcut", "app.kubernetes.io/instance": self.name}

    def _metadata(self) -> Manifest:
        namespace = {"namespace": self.namespace} if self.namespace else {}
        return {"name": self.name, **namespace, "labels": self._labels()}

    def _coordinators(self) -> list[str]:
        indexes = range(min(coordinators_for(self.run.train_arguments), self.pods))
        return [f"{self.name}-{index}.{self.name}:{FIRST_PORT + index}" for index in indexes]

    def _pod(self) -> Manifest:
        run = self.run
        gpus = run.workers_per_machine * run.uses_gpus
        shared_bytes = SHARED_MEMORY_BYTES * max(gpus, 1)
        shared = self._shared()
        items = [{"key": key, "path": key} for key in (SECRET_FILE.name, pod.PROJECT_KEY)]
        secret = {"secretName": self.name, "defaultMode": 0o440, "items": items}
        mounts: list[tuple[str, str, Manifest]] = [
            ("secret", str(SECRET_FILE.parent), {"secret": secret}),
            ("shm", "/dev/shm", {"emptyDir": {"medium": "Memory", "sizeLimit": f"{shared_bytes >> 20}Mi"}}),
            *((f"volume-{number}", volume.path, volume.source) for number, volume in enumerate(shared)),
        ]
        # /dev/shm counts towards the memory. The cores get no limit, since a throttled worker holds up all the others.
        limits = {"memory": f"{(run.machine_bytes + shared_bytes) >> 20}Mi"}
        limits |= {"nvidia.com/gpu": str(gpus)} if gpus else {}
        container = {
            "name": CONTAINER,
            "image": self.image,
            "command": ["python", "-P", "-m", pod.__name__],
            "args": [_literally(word) for word in self._arguments()],
            **({"workingDir": os.getcwd()} if self._is_shared(os.getcwd()) else {}),
            "env": self._environment(),
            "resources": {"requests": {"cpu": run.machine_cpus, **limits}, "limits": limits},
            "volumeMounts": [{"name": name, "mountPath": path} for name, path, _ in mounts],
            "terminationMessagePolicy": "FallbackToLogsOnError",
        }
        # Root's group lets any user of the image read the secret. `fsGroup` would also change every file of a claim.
        user: Manifest = {"supplementalGroups": [0]}
        if any(volume.claim is None for volume in shared):
            user = {"runAsUser": os.getuid(), "runAsGroup": os.getgid()}
            user["supplementalGroups"] = sorted({0, *os.getgroups()})
        spread = {"maxSkew": 1, "whenUnsatisfiable": "ScheduleAnyway"}
        domains = dict.fromkeys(filter(None, ["kubernetes.io/hostname", run.failure_domain]))
        return {
            "restartPolicy": "Never",
            "subdomain": self.name,
            "terminationGracePeriodSeconds": run.warning_s,
            "automountServiceAccountToken": False,
            "enableServiceLinks": False,
            "securityContext": user,
            "tolerations": [{"key": "nvidia.com/gpu", "operator": "Exists", "effect": "NoSchedule"}] * bool(gpus),
            "topologySpreadConstraints": [
                {"topologyKey": key, **spread, "labelSelector": {"matchLabels": self._labels()}} for key in domains
            ],
            "containers": [container],
            "volumes": [{"name": name, **source} for name, _, source in mounts],
        }

    def _arguments(self) -> list[str]:
        run = self.run
        return [
            *("--workers", str(run.workers_per_machine), "--engine", run.engine, "--run-dir", str(run.run_dir)),
            *("--secret-file", str(SECRET_FILE), "--coordinators", ",".join(self._coordinators())),
            *("--run-id", run.run_id, "--submitted-at", str(run.code.time or 0)),
            *["--creates"] * (not run.run_id and not self.may_be_unmounted),
            *("--", *run.train_arguments),
        ]

    def _environment(self) -> list[Manifest]:
        fields = {pod.ADDRESS_VARIABLE: "status.podIP", pod.NODE_VARIABLE: "spec.nodeName"}
        for name, count in pod.PREDECESSOR_VARIABLES.items():
            fields[name] = f"metadata.annotations['batch.kubernetes.io/job-index-{count}']"
        sources = {name: {"fieldRef": {"fieldPath": path}} for name, path in fields.items()}
        sources |= {name: {"secretKeyRef": {"name": self.name, "key": name}} for name in self.private_names}
        plain = {name: value for name, value in self.variables.items() if name not in sources}
        return [
            *({"name": name, "valueFrom": source} for name, source in sources.items()),
            *({"name": name, "value": _literally(value)} for name, value in plain.items()),
        ]


def _literally(text: str) -> str:
    """Escapes a word in which a kubelet would expand $(NAME) and $$."""
    return text.replace("$", "$$")
