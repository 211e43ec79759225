"""A real Kubernetes API server and Job controller on loopback, and a stand-in for the scheduler, kubelets and DNS.

The stand-in runs each pod as the first process of its own PID and mount namespaces. It takes the command, variables,
secrets and their modes, volumes and grace period from the pod's spec. It has no images and enforces no limits.
"""

import base64
import contextlib
import http.client
import itertools
import json
import os
import re
import secrets
import shlex
import signal
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.runtime.commands import eventually
from tests.support.ports import free_ports
from tests.support.sshd import loopback_network

CORE, BATCH = "/api/v1/namespaces/default", "/apis/batch/v1/namespaces/default"


class TrialKubernetes(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self._port, self._token = folder, free_ports(3), secrets.token_hex()
        self.environment = {"KUBECONFIG": str(folder / "config"), "KUBECACHEDIR": str(folder / "cache")}
        self.containers: dict[str, Container] = {}
        """Those of all pods that have been started, by name."""
        self._network, self._numbers = loopback_network(), itertools.count(1)

    def start(self) -> None:
        folder, (etcd, peer) = self.folder, (f"http://127.0.0.1:{self._port + offset}" for offset in (1, 2))
        (folder / "tokens").write_text(f"{self._token},lab,1,system:masters\n")
        subprocess.run(["ssh-keygen", "-q", "-t", "ecdsa", "-m", "PEM", "-N", "", "-f", folder / "key"], check=True)
        cluster = {"server": f"https://127.0.0.1:{self._port}", "certificate-authority": f"{folder}/apiserver.crt"}
        config = {
            "clusters": [{"name": "trial", "cluster": cluster}],
            "users": [{"name": "trial", "user": {"token": self._token}}],
            "contexts": [{"name": "trial", "context": {"cluster": "trial", "user": "trial"}}],
            "current-context": "trial",
        }
        (folder / "config").write_text(json.dumps(config))
        self._serve(
            f"etcd --data-dir=etcd --listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peer}"
            f" --initial-advertise-peer-urls={peer} --initial-cluster=default={peer}"
        )
        self._serve(
            f"kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --cert-dir=."
            f" --secure-port={self._port} --endpoint-reconciler-type=none --service-cluster-ip-range=192.0.2.0/24"
            " --token-auth-file=tokens --authorization-mode=RBAC --disable-admission-plugins=ServiceAccount"
            " --service-account-issuer=trial --service-account-key-file=key --service-account-signing-key-file=key"
        )
        eventually(self._is_ready)
        self._serve(
            "kube-controller-manager --kubeconfig=config --secure-port=0 --leader-elect=false"
            " --controllers=job-controller,garbage-collector-controller"
        )
        self.callback(lambda: [container.end() for container in self.containers.values()])
        is_over = threading.Event()
        self.callback(self.enter_context(ThreadPoolExecutor()).submit(self._keep_pods, is_over).result)
        self.callback(is_over.set)

    def ask(self, path: str, method: str = "GET", body: dict | None = None) -> dict:
        """Makes a request. An object that has gone meanwhile is no error."""
        context = ssl.create_default_context(cafile=self.folder / "apiserver.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", self._port, context=context)) as server:
            headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
            server.request(method, path, body and json.dumps(body), headers)
            answer = json.load(response := server.getresponse())
        assert response.status < 300 or response.status in (404, 409), answer
        return answer

    def conditions(self, job: str) -> set[str]:
        return {one["type"] for one in self.ask(f"{BATCH}/jobs/{job}")["status"].get("conditions", [])}

    def running(self) -> dict[int, "Container"]:
        """Returns the containers that are running, by their pods' indexes."""
        return {one.index: one for one in list(self.containers.values()) if one.exit_code is None}

    def _serve(self, command: str) -> None:
        with open(self.folder / f"{command.split()[0]}.log", "w") as log:
            server = self.enter_context(subprocess.Popen(command.split(), cwd=self.folder, stdout=log, stderr=log))
        self.callback(server.kill)

    def _is_ready(self) -> bool:
        with contextlib.suppress(OSError, AssertionError):
            return self.ask(CORE)["kind"] == "Namespace" and not self._probe("/readyz")
        return False

    def _probe(self, path: str) -> int:
        command = ["kubectl", "get", "--raw", path]
        return subprocess.run(command, env=os.environ | self.environment, capture_output=True).returncode

    def _keep_pods(self, is_over: threading.Event) -> None:
        while not is_over.wait(0.2):
            for pod in self.ask(f"{CORE}/pods")["items"]:
                self._keep(pod, f"{CORE}/pods/{pod['metadata']['name']}")

    def _keep(self, pod: dict, path: str) -> None:
        container, is_deleted = self.containers.get(pod["metadata"]["name"]), "deletionTimestamp" in pod["metadata"]
        if container and container.exit_code is None:
            if is_deleted:
                container.stop(pod["metadata"]["deletionGracePeriodSeconds"])
        elif container and pod["status"]["phase"] == "Running":
            ended = {"exitCode": container.exit_code, "finishedAt": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
            state = {"name": pod["spec"]["containers"][0]["name"], "state": {"terminated": ended}}
            status = {"phase": "Failed" if container.exit_code else "Succeeded", "containerStatuses": [state]}
            self.ask(f"{path}/status", "PATCH", {"status": status})
        elif is_deleted:
            self.ask(path, "DELETE", {"gracePeriodSeconds": 0})
        elif container is None:
            self._start_pod(pod, path)

    def _start_pod(self, pod: dict, path: str) -> None:
        stored = {one["metadata"]["name"]: one["data"] for one in self.ask(f"{CORE}/secrets")["items"]}
        spec, name = pod["spec"], pod["metadata"]["name"]
        if any(one["secret"]["secretName"] not in stored for one in spec["volumes"] if "secret" in one):
            return
        number = next(self._numbers)
        self.ask(f"{path}/binding", "POST", {"metadata": {"name": name}, "target": {"name": f"node{number}"}})
        status = {"phase": "Running", "podIP": f"{self._network}.{number}"}
        pod = self.ask(f"{path}/status", "PATCH", {"status": status})
        if pod["kind"] != "Pod":
            return
        service = self.ask(f"{CORE}/services/{spec['subdomain']}")["spec"]
        assert service["clusterIP"] == "None" and service["publishNotReadyAddresses"]
        assert service["selector"].items() <= pod["metadata"]["labels"].items()
        (hosts := self.folder / "hosts").touch()
        host = f"{spec['hostname']}.{spec['subdomain']}"
        others = [line for line in hosts.read_text().splitlines() if line.split()[1] not in (host, "localhost")]
        hosts.write_text("\n".join(["127.0.0.1 localhost", *others, f"{pod['status']['podIP']} {host}\n"]))
        self.containers[name] = Container(pod, stored, self.folder)


class Container:
    """The one container of a pod."""

    def __init__(self, pod: dict, stored: dict[str, dict[str, str]], cluster: Path) -> None:
        (spec,), self.name = pod["spec"]["containers"], pod["metadata"]["name"]
        self.index = int(pod["metadata"]["annotations"]["batch.kubernetes.io/job-completion-index"])
        self._pod, self._stored, self._cluster, self._kill_at = pod, stored, cluster, None
        (etc := cluster / self.name / "etc").mkdir(parents=True)
        (etc / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        self.log = etc.parent / "log"
        script = [f"mount -t overlay -o lowerdir={etc}:/etc none /etc", f"mount --bind {cluster}/hosts /etc/hosts"]
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        for mount in spec["volumeMounts"]:
            if (path := Path(mount["mountPath"])).is_relative_to("/etc"):
                (etc / path.relative_to("/etc")).mkdir()
            script += self._mount(volumes[mount["name"]], path)
        variables = {one["name"]: self._value(one) for one in spec["env"]}
        script.append(f"cd {shlex.quote(spec.get('workingDir', '.'))}")
        script.append(f"exec {shlex.join(_expand(word, variables) for word in spec['command'] + spec['args'])}")
        variables |= {"PATH": f"{Path(sys.executable).parent}:{os.defpath}", "KUBERNETES_SERVICE_HOST": "127.0.0.1"}
        variables |= {"HOME": str(cluster), "TMPDIR": str(etc.parent)}
        command = ["unshare", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", "\n".join(script)]
        with open(self.log, "w") as log:
            self._process = subprocess.Popen(command, env=variables, cwd=etc.parent, stdout=log, stderr=log)

    @property
    def exit_code(self) -> int | None:
        code = self._process.poll()
        return 128 - code if code and code < 0 else code

    def send(self, number: int) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for first in psutil.Process(self._process.pid).children():
                first.send_signal(number)

    def stop(self, grace_s: float) -> None:
        """Repeats SIGTERM, which a process that is still starting would not notice, until the grace period is over."""
        self._kill_at = self._kill_at or time.monotonic() + grace_s
        self.send(signal.SIGTERM if time.monotonic() < self._kill_at else signal.SIGKILL)

    def end(self) -> None:
        """`unshare` takes its child along only once that has asked for it, and does not wait for the namespace."""
        while self.exit_code is None:
            self.send(signal.SIGKILL)
            time.sleep(0.01)
        print(f"---- {self.name} ended with {self.exit_code}\n{self.log.read_text()}")

    def _value(self, variable: dict) -> str:
        match variable:
            case {"valueFrom": {"secretKeyRef": {"name": name, "key": key}}}:
                return base64.b64decode(self._stored[name][key]).decode()
            case {"valueFrom": {"fieldRef": {"fieldPath": path}}}:
                part, field, key = re.fullmatch(r"(\w+)\.(\w+)(?:\['(.*)'\])?", path).groups()
                return self._pod[part][field].get(key, "") if key else self._pod[part][field]
        return _expand(variable.get("value", ""), {})

    def _mount(self, volume: dict, path: Path) -> list[str]:
        """Returns the commands that mount a volume, with the modes and links that a kubelet gives it."""
        match volume:
            case {"secret": {"secretName": name, "defaultMode": mode, "items": items}}:
                (files := self.log.parent / volume["name"] / "..2027").mkdir(parents=True)
                (files.parent / "..data").symlink_to(files.name)
                for item in items:
                    (files / item["path"]).write_bytes(base64.b64decode(self._stored[name][item["key"]]))
                    (files / item["path"]).chmod(mode)
                    (files.parent / item["path"]).symlink_to(f"..data/{item['path']}")
                copy = f"cp -a {files.parent}/. {path}; chmod 1777 {path}"
                return [f"mount -t tmpfs none {path}", copy, f"mount -o remount,ro {path}"]
            case {"emptyDir": {"medium": "Memory", "sizeLimit": size}}:
                return [f"mount -t tmpfs -o size={size.rstrip('i')} none {path}"]
            case {"persistentVolumeClaim": {"claimName": claim}}:
                (self._cluster / claim).mkdir(exist_ok=True)
                return [f"mount --bind {self._cluster / claim} {path}", f"chmod 777 {path}"]
        if (seen := self._cluster / "nodes").exists():  # What the nodes have there, if not what this machine has.
            return [f"mount --bind {seen} {path}"]
        return [f"test -d {volume['hostPath']['path']}"]


def _expand(word: str, variables: dict[str, str]) -> str:
    return re.sub(r"\$\$|\$\((\w+)\)", lambda found: variables.get(found[1], found[0]) if found[1] else "$", word)
