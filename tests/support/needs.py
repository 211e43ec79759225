"""A pytest plugin that leaves out the tests which this machine cannot run, and ends by saying which and why.

A test states what it needs with `@pytest.mark.needs("etcd", "mounts")`, naming programs and privileges from
machine.py. In CI, a test that would be left out for want of a package fails.
"""

import os
from collections import Counter

import pytest

from tests.support import machine

needs_etcd = pytest.mark.needs("etcd")
needs_slurm = pytest.mark.needs("munged", "slurmctld", "slurmd", "sbatch")
needs_namespaces = pytest.mark.needs("unshare", "nsenter", "ip", "nft", "network namespaces")
needs_checker = pytest.mark.needs(
    "etcd", "ip", "minio", "mkfs.ext4", "mount", "nft", "nsenter", "tc", "unshare", *machine.PRIVILEGES
)

_NO_PACKAGE = "needs system packages"
_NO_MODULE = "could not import"  # How `pytest.importorskip` begins its reason.


def pytest_configure(config):
    os.environ["PATH"] += ":/usr/sbin:/sbin"  # Daemons are there, and ordinary users' paths leave it out.
    machine.use_conda_programs()
    config.addinivalue_line("markers", "needs(*names): the programs and privileges that a test cannot run without")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    names = [name for mark in item.iter_markers("needs") for name in mark.args]
    if packages := machine.missing_packages(name for name in names if name not in machine.PRIVILEGES):
        pytest.skip(f"{_NO_PACKAGE}, which `make test` installs when it is run as root: {' '.join(packages)}")
    if lacking := [name for name in names if name in machine.PRIVILEGES and not machine.has_privilege(name)]:
        pytest.skip(f"needs root, with the right to use {', '.join(lacking)}")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    return _strict_in_ci((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return _strict_in_ci((yield))


def pytest_terminal_summary(terminalreporter):
    skipped = terminalreporter.stats.get("skipped", [])
    left_out = Counter((report.nodeid.partition("::")[0], _reason(report)) for report in skipped)
    if left_out:
        terminalreporter.section("left out on this machine")
    for (file, reason), count in sorted(left_out.items()):
        terminalreporter.line(f"{count:3} in {file}: {reason}")


def _strict_in_ci(report):
    if report.skipped and machine.is_ci() and _reason(report).startswith((_NO_PACKAGE, _NO_MODULE)):
        report.outcome, report.longrepr = "failed", f"In CI no test may be left out, and this one {_reason(report)}"
    return report


def _reason(report) -> str:
    return report.longrepr[2].removeprefix("Skipped: ") if isinstance(report.longrepr, tuple) else ""
