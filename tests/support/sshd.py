"""Hosts for `meshcut submit --hosts`: real SSH servers on loopback, each with an address and a disk of its own."""

import contextlib
import os
import random
import shlex
import shutil
import subprocess
from pathlib import Path

import psutil

from meshcut.deploy.roles import is_listening
from tests.runtime.commands import eventually
from tests.support.ports import free_ports


def loopback_network() -> str:
    """Returns the first three numbers of addresses that no other test uses, so that none can hold their ports."""
    chooser = random.SystemRandom()
    return f"127.{chooser.randrange(1, 255)}.{chooser.randrange(256)}"


class TrialHosts(contextlib.AbstractContextManager):
    """Each server has a mount namespace, in which it has its own `disk`, and an account for the test's key alone."""

    def __init__(self, folder: Path, names: str) -> None:
        self.folder, self.disk, self._servers = folder, folder / "disk", {}
        self._namespaces = {}
        self.disk.mkdir(parents=True)
        self.ssh = f"ssh -F {folder / 'config'}"
        network, self._port = loopback_network(), free_ports(1)
        self._addresses = {name: f"{network}.{number}" for number, name in enumerate(names, 1)}
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", folder / "key"], check=True)
        (folder / "known").write_text(f"* {(folder / 'key.pub').read_text()}")
        (folder / "passwd").write_text(f"lab:*:0:0::{folder}:/bin/sh\nsshd:*:65534:65534::/:/bin/false\n")
        (folder / "config").write_text(
            "".join(f"Host {name}\nHostName {address}\n" for name, address in self._addresses.items())
            + f"Host *\nUser lab\nPort {self._port}\nIdentityFile {folder}/key\nIdentitiesOnly yes\n"
            + f"IdentityAgent none\nUserKnownHostsFile {folder}/known\nUpdateHostKeys no\n"
        )
        for jail in ("/var/empty", "/run/sshd"):  # One of them, by the build, is where sshd drops its privileges.
            Path(jail).mkdir(0o755, exist_ok=True)

    def start(self, names: str) -> None:
        for name in names:
            (own := self.folder / name).mkdir(exist_ok=True)
            address = f"{self._addresses[name]}:{self._port}"
            settings = [f"ListenAddress={address}", f"AuthorizedKeysFile={self.folder}/key.pub", "StrictModes=no"]
            settings += ["AuthenticationMethods=publickey", "PidFile=none", "LogLevel=ERROR"]
            server = [shutil.which("sshd"), "-De", "-f", "/dev/null", "-h", f"{self.folder}/key"]
            script = f"mount --bind {own} {self.disk}; mount --bind {self.folder}/passwd /etc/passwd; exec "
            script += shlex.join([*server, *(f"-o{setting}" for setting in settings)])
            self._servers[name] = subprocess.Popen(["unshare", "--mount", "sh", "-ec", script])
            eventually(lambda address=address: is_listening(address))
            namespace = f"/proc/{self._servers[name].pid}/ns/mnt"
            assert not os.path.samefile(namespace, "/proc/self/ns/mnt")
            self._namespaces[name] = os.open(namespace, os.O_RDONLY)

    def processes(self, names: str) -> list[psutil.Process]:
        """Returns what has been started through these servers. Their namespaces are held open, so none is reused."""
        namespaces, found = {os.fstat(self._namespaces[name]).st_ino for name in names}, []
        for pid in set(psutil.pids()) - {server.pid for server in self._servers.values()}:
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                if os.stat(f"/proc/{pid}/ns/mnt").st_ino in namespaces:
                    found.append(psutil.Process(pid))
        return found

    def cut_power(self, names: str) -> None:
        for name in names:
            (server := self._servers.pop(name)).kill()
            server.wait()
            while processes := self.processes(name):
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.kill()
            os.close(self._namespaces.pop(name))

    def __exit__(self, *_) -> None:
        self.cut_power("".join(self._servers))
