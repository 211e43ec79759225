"""`meshcut calibrate` writes links that the planner takes, and that reproduce what it measured."""

import subprocess
import sys

import msgspec
import pytest

from meshcut.diagnose.calibration import fit, probes
from meshcut.hardware.target import Link, Target
from meshcut.planner.cost import transfer_seconds
from meshcut.sharding import Mesh, Sharding, Transfer
from tests.support.ports import free_ports


def test_the_fit_recovers_the_links_behind_the_times():
    mesh, true = Mesh.of({"between": 4, "inside": 8}), Target(8, Link(5e9, 3e-6), Link(4e7, 7e-4, 0.03), 9e10, 3e10)
    between, inside = mesh.sub_axes_of("between"), mesh.sub_axes_of("inside")
    each_s = {
        "matmul": 2 * probes.WIDTH**3 / true.flops_per_s,
        "memory": 8 * probes.STREAMED_ELEMENTS / true.memory_bytes_per_s,
    }
    for axis, gathered, other in (("inside", inside, between), ("between", between, inside)):
        for name in (f"{axis} small", f"{axis} large"):
            shape = probes.probes(mesh.sizes)[name].shape
            gather = Transfer(shape, Sharding((other, gathered, ())), Sharding((other, (), ())))
            each_s[name] = transfer_seconds(gather, 4, mesh, true)
    each_s["between in step"] = each_s["between large"] + true.between.tail_s
    assert fit(each_s, mesh, Target(8, inner_axis="inside")) == true


@pytest.mark.processes
def test_the_command_measures_this_machine(tmp_path):
    command = [sys.executable, "-m", "meshcut.cli", "calibrate", tmp_path / "links.json", "--workers-per-machine", "2"]
    subprocess.run(command, check=True, timeout=300)
    links, guess = msgspec.json.decode((tmp_path / "links.json").read_bytes(), type=Target), Target.for_machines(2)
    assert (links.devices_per_machine, links.between) == (2, guess.between)
    assert links.inside != guess.inside
    # No core comes near these. A probe that had been optimised away would.
    assert 0 < links.flops_per_s < 1e13 and 0 < links.inside.bytes_per_s < 1e12 and 0 < links.memory_bytes_per_s < 1e13


@pytest.mark.processes
def test_the_command_gives_up_on_a_machine_that_never_comes(tmp_path):
    impatient = (
        "import runpy, meshcut.diagnose.calibration.deadline as d; d.PATIENCE_S = 15; runpy.run_module('meshcut.cli')"
    )
    flags = f"--machines 2 --workers-per-machine 1 --run-dir run --secret-file key --listen 127.0.0.1:{free_ports(1)}"
    command = [sys.executable, "-c", impatient, "calibrate", "links.json", *flags.split()]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert ended.returncode == 1 and "Nothing has been measured" in ended.stderr, ended.stderr
    assert not (tmp_path / "links.json").exists()
