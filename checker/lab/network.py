"""Faults of the network. All traffic between machines passes the lab's router, and is lost there without a sound."""

import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path

from checker.lab.machines import Machine
from checker.lab.shell import run

_table_numbers = itertools.count()


def become_router() -> None:
    run("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def sent_by(machine: Machine) -> str:
    return f"ip saddr {machine.address}"


def sent_to(machine: Machine) -> str:
    return f"ip daddr {machine.address}"


def on_ports(ports: range, *flows: str) -> list[str]:
    return [f"{flow} tcp {end} {ports[0]}-{ports[-1]}" for flow in flows for end in ("sport", "dport")]


@contextlib.contextmanager
def dropping(*flows: str, verdict: str = "drop") -> Iterator[None]:
    table, rules = f"fault{next(_table_numbers)}", "".join(f"{flow} {verdict}; " for flow in flows)
    run("nft", "-f", "-", stdin=f"table ip {table} {{ chain c {{ type filter hook forward priority 0; {rules}}}; }}\n")
    try:
        yield
    finally:
        run("nft", "delete", "table", "ip", table)


def cut_off(machine: Machine) -> contextlib.AbstractContextManager[None]:
    return dropping(sent_by(machine), sent_to(machine))


@contextlib.contextmanager
def throttled(machine: Machine, kbit_s: int) -> Iterator[None]:
    """Both ways. What would wait for more than 200 ms is dropped."""
    ends = [([], machine.link), (machine.enter, "eth0")]
    for enter, link in ends:
        run(*enter, "tc", *f"qdisc add dev {link} root tbf rate {kbit_s}kbit burst 8kb latency 200ms".split())
    try:
        yield
    finally:
        for enter, link in ends:
            run(*enter, "tc", "qdisc", "del", "dev", link, "root")


@contextlib.contextmanager
def behind_a_queue(machine: Machine, kbit_s: int, packets: int) -> Iterator[None]:
    """Caps the machine's link both ways, with a queue that drops whatever exceeds this many packets, small or large.

    Both queues are in the router. One in the machine itself would push back on its senders, which a switch cannot.
    """
    uplink = f"up-{machine.link}"
    run("ip", "link", "add", uplink, "mtu", "65000", "up", "type", "ifb")
    commands = [f"qdisc add dev {machine.link} ingress"]
    commands += [f"filter add dev {machine.link} ingress u32 match u32 0 0 action mirred egress redirect dev {uplink}"]
    for link in (machine.link, uplink):
        commands += [f"qdisc add dev {link} root handle 1: tbf rate {kbit_s}kbit burst 128kb latency 1s"]
        commands += [f"qdisc add dev {link} parent 1:1 pfifo limit {packets}"]
    run("tc", "-batch", "-", stdin="\n".join(commands) + "\n")
    try:
        yield
    finally:
        run("tc", "-batch", "-", stdin=f"qdisc del dev {machine.link} ingress\nqdisc del dev {machine.link} root\n")
        run("ip", "link", "del", uplink)
