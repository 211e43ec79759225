"""Several hosts on one machine: a network namespace each, joined by a bridge, with nothing left behind."""

import contextlib
import os
import subprocess


class Namespace:
    """It lasts as long as a process that ends when its input is closed."""

    def __init__(self, address: str) -> None:
        self.address = address
        command = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.run("ip link set lo up")

    def run(self, script: str) -> None:
        environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}
        subprocess.run([*self.prefix, "sh", "-ec", script], check=True, env=environment)

    def drop(self, match: str = "") -> None:
        """Silently loses the arriving packets that match, other than this host's own."""
        self.run(f"""
            nft add table ip faults
            nft 'add chain ip faults input {{ type filter hook input priority 0; }}'
            nft add rule ip faults input iifname eth0 {match} drop
        """)

    def heal(self) -> None:
        self.run("nft flush ruleset")


class Hosts(contextlib.AbstractContextManager):
    def __init__(self, count: int) -> None:
        self.switch = Namespace("192.0.2.254")
        self.hosts = [Namespace(f"192.0.2.{index + 1}") for index in range(count)]
        self.switch.run(
            f"ip link add br0 type bridge; ip addr add {self.switch.address}/24 dev br0; ip link set br0 up"
        )
        for index, host in enumerate(self.hosts):
            self.switch.run(f"""
                ip link add port{index} type veth peer name eth0 netns {host.holder.pid}
                ip link set port{index} master br0 up
            """)
            host.run(f"ip addr add {host.address}/24 dev eth0; ip link set eth0 up")

    def __getitem__(self, index: int) -> Namespace:
        return self.hosts[index]

    def unplug(self, index: int) -> None:
        self.switch.run(f"ip link set port{index} nomaster")

    def plug(self, index: int) -> None:
        self.switch.run(f"ip link set port{index} master br0")

    def __exit__(self, *_) -> None:
        for namespace in (*self.hosts, self.switch):
            namespace.holder.communicate()
