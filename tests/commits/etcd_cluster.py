"""Real etcd members on loopback."""

import contextlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from meshcut import commits
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.deploy.etcd.members import Members
from meshcut.rpc import Address, Secret
from tests.support.ports import free_ports


class TrialCluster(contextlib.AbstractContextManager):
    """It has TLS from a secret. Without `tls`, the test must trust the network."""

    def __init__(self, root, tls=True, size=3):
        first = free_ports(2 * size)
        self.root = root
        self.secret_file = root / "secret" if tls else None
        self.members = Members(tuple(Address("127.0.0.1", first + 2 * i) for i in range(size)), self.secret_file)
        if tls:
            root.mkdir(exist_ok=True)
            Secret.read_or_create(self.secret_file)
        self.processes = {}
        self.start_unchecked(*range(size))
        self.wait_for(*range(size))

    @property
    def flags(self):
        """What `meshcut etcd` needs to run these members."""
        secret = ("--secret-file", self.secret_file) if self.secret_file else ()
        return "--members", ",".join(map(str, self.members.addresses)), *secret

    def settings(self, *indices, name="run"):
        endpoints = [self.members.endpoints[index] for index in indices or range(3)]
        return commits.Etcd.of(endpoints, name, self.secret_file)

    def data_dir(self, index):
        return self.root / f"member{index}"

    def start(self, index, new=False, say=print):
        command = self.members.prepare(self.members.addresses[index], self.data_dir(index), new, say)
        self.processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def start_unchecked(self, *indices):
        """Starts etcd itself, on whatever the disks hold."""
        for index in indices:
            command = self.members.command(self.members.addresses[index], self.data_dir(index))
            self.processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def start_together(self, *indices, new=False):
        with ThreadPoolExecutor(len(indices)) as pool:
            list(pool.map(lambda index: self.start(index, new), indices))

    def wait_for(self, *indices):
        for index in indices:
            EtcdCluster(self.settings(index), retry_for_s=120).call("/kv/range", {"key": "AA=="})

    def kill(self, *indices):
        for index in indices:
            self.processes[index].kill()
            self.processes.pop(index).wait()

    def __exit__(self, *_):
        self.kill(*self.processes)
        for index in range(len(self.members.addresses)):
            shutil.rmtree(self.data_dir(index), ignore_errors=True)  # Each reserves 128 MB.
