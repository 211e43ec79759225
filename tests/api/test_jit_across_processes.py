"""`meshcut.jit` under `jax.distributed`, in two processes that the user starts."""

import os
import re
import subprocess
import sys
from pathlib import Path

import jax
import numpy as np
import orbax.checkpoint as ocp
import pytest

from tests.support.jax_versions import why_no_nnx
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

EXAMPLE = Path(__file__).parents[2] / "examples" / "own_loop" / "nnx_loop.py"


def start(script, *arguments, devices):
    environment = os.environ | {"JAX_PLATFORMS": "cpu", "JAX_NUM_CPU_DEVICES": str(devices)}
    command = [sys.executable, script, *map(str, arguments)]
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def start_two(script, *arguments):
    group = ["--coordinator", f"127.0.0.1:{free_ports(1)}", "--processes", 2]
    return [start(script, *arguments, *group, "--process", process, devices=2) for process in range(2)]


def outputs(processes):
    try:
        streams = [process.communicate(timeout=300) for process in processes]
    finally:
        for process in processes:
            process.kill()
    assert [process.returncode for process in processes] == [0] * len(processes), [errors for _, errors in streams]
    return [output for output, _ in streams]


def losses(output):
    return [float(loss) for loss in re.findall(r"loss (\S+)", output)]


def saved(folder):
    with ocp.CheckpointManager(folder, item_handlers=ocp.PyTreeCheckpointHandler()) as manager:
        stored = manager.item_metadata(manager.latest_step()).tree
        as_numpy = jax.tree.map(lambda _: ocp.RestoreArgs(restore_type=np.ndarray), stored)
        return manager.restore(manager.latest_step(), args=ocp.args.PyTreeRestore(restore_args=as_numpy))


@pytest.mark.skipif(bool(why_no_nnx()), reason=why_no_nnx() or "")
def test_a_flax_loop_trains_across_two_processes_as_on_one_device_and_resumes_with_orbax(tmp_path):
    original = tmp_path / "original.py"
    original.write_text(EXAMPLE.read_text().replace("meshcut.jit", "jax.jit").replace("import meshcut\n", ""))
    one_device = start(original, tmp_path / "one", "--steps", 8, devices=1)
    before = outputs(start_two(EXAMPLE, tmp_path / "two", "--steps", 4))
    after = outputs(start_two(EXAMPLE, tmp_path / "two", "--steps", 8))
    wanted = losses(*outputs([one_device]))
    assert len(wanted) == 8
    assert wanted[-1] < 0.8 * wanted[0]
    for first, second in zip(before, after, strict=True):
        np.testing.assert_allclose(losses(first) + losses(second), wanted, rtol=1e-4)
    ours, theirs = (jax.tree.leaves(saved(tmp_path / name)) for name in ("two", "one"))
    for got, expected in zip(ours, theirs, strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-3, atol=1e-4)


DISAGREEING = """
import os, sys, jax, jax.numpy as jnp, numpy as np, meshcut
from unittest import mock
from meshcut.compiler import driver
own = int(sys.argv[-1])
jax.distributed.initialize(sys.argv[2], 2, own)
mesh = jax.sharding.Mesh(np.array(jax.devices()), ("data",))

def ones(*shape):
    sharding = jax.NamedSharding(mesh, jax.P("data"))
    return jax.make_array_from_callback(shape, sharding, lambda index: np.ones(shape, np.float32)[index])

def attempt(name, function, rows=8, **options):
    report(name, lambda: meshcut.jit(function, mesh, jax.P("data"), **options)(ones(rows, 8)))

def report(name, call):
    try:
        result = call()
        print("\\n=", name, "gave", float(result))
    except meshcut.MeshcutError as error:
        print("\\n=", name, type(error).__name__, repr(str(error)))

attempt("constant", lambda x: (x * (own + 2)).sum())
attempt("shape", jnp.sum, rows=8 << own)
attempt("option", jnp.sum, memory=f"{own + 1}GB")
attempt("error", lambda x: x.sum() + 1 / own)
with mock.patch.object(driver, "search", wraps=driver.search) as planning:
    planning.side_effect = meshcut.DoesNotFit("no room") if own else None
    attempt("refusal", jnp.sum)
if own == 0:
    meshcut.jit(jnp.sum, mesh).plan(np.ones(8))  # Planning alone waits for nobody.
attempt("same", jnp.sum)
step = meshcut.jit(lambda count, x: (count + 1, x.sum(0)), mesh, (None, jax.P("data")))
print("\\n= metric", np.asarray(step(0, ones(8, 16000))[1]).sum())
evaluate = meshcut.jit(lambda x: (x @ jnp.ones((512, 512))).sum(0), mesh)
report("evaluation", lambda: np.asarray(evaluate(ones(4096, 512)))[0])
total = meshcut.jit(jnp.sum, mesh, jax.P("data"))
report("known", lambda: total(ones(8)) + total(ones(8)))
report("rows", lambda: total(np.ones(8, np.float32)))
report("lowered", lambda: total.lower(np.ones(8, np.float32)))
scaled = meshcut.jit(lambda scale, x: scale * x.sum(), mesh, (None, jax.P("data")))
report("differentiated", lambda: jax.grad(scaled)(1.0, np.ones(8, np.float32)))
report("closed_over", lambda: jax.jit(lambda scale: scaled(scale, np.ones(8, np.float32)))(1.0))
report("new", lambda: total(ones(8 << own)))
report("both", lambda: total(ones(16)))
report("crossed", lambda: total(ones(8 << own)))
if own and jax.__version__ != "0.12.1":  # On that release this hangs `jax.jit` too.
    jax.clear_caches()
report("cleared", lambda: total(ones(8)))
if own == 0:
    os.environ["MESHCUT_AGREEMENT_TIMEOUT_S"] = "1"
    attempt("alone", jnp.max)
"""


def test_processes_that_would_run_different_programs_all_say_so_before_any_collective(tmp_path):
    """A collective that had been started would hang, or spoil the sum that follows."""
    (tmp_path / "script.py").write_text(DISAGREEING)
    first, second = (
        dict(line.split(" ", 1) for line in re.findall("^= (.*)", output, re.MULTILINE))
        for output in outputs(start_two(tmp_path / "script.py"))
    )
    for name in ("constant", "shape", "option"):
        assert first[name] == second[name]
        assert re.match("ProcessesDisagree.*process 0: .*process 1: ", first[name])
    assert re.match("BadInput.*ZeroDivisionError", first["error"])
    assert re.match("ProcessesDisagree.*process 0: failed.*ZeroDivisionError", second["error"])
    assert re.match("ProcessesDisagree.*process 1: failed: DoesNotFit: no room", first["refusal"])
    assert first["same"] == second["same"] == "gave 64.0"
    assert first["metric"] == second["metric"] == "128000.0"
    assert first["evaluation"] == second["evaluation"] == f"gave {4096.0 * 512}"
    for each in (first, second):
        assert all(re.match("BadInput.*splits a NumPy", each[name]) for name in ("rows", "lowered", "differentiated"))
        assert each["closed_over"] == "gave 8.0"
        assert all(re.match("ProcessesDisagree.*process 0: .*process 1: ", each[name]) for name in ("new", "crossed"))
        assert [each[name] for name in ("known", "both", "cleared")] == ["gave 16.0", "gave 16.0", "gave 8.0"]
    assert re.match("ProcessesDisagree.*Process 1 did not report", first["alone"])


WITH_A_BYSTANDER = """
import os, sys, jax, jax.numpy as jnp, numpy as np, meshcut

os.environ["MESHCUT_AGREEMENT_TIMEOUT_S"] = "60"
jax.distributed.initialize(sys.argv[1], 3, int(sys.argv[2]))
mesh = jax.sharding.Mesh(jax.devices()[:2], ("data",))
x = jax.make_array_from_callback((2,), jax.NamedSharding(mesh, jax.P("data")), lambda _: np.ones(1, "f"), dtype="f")
print("\\n=", [float(shard.data) for shard in meshcut.jit(jnp.sum, mesh)(x).addressable_shards])
"""


def test_a_process_with_no_device_in_the_mesh_may_make_the_call_too(tmp_path):
    (script := tmp_path / "script.py").write_text(WITH_A_BYSTANDER)
    address = f"127.0.0.1:{free_ports(1)}"
    printed = outputs([start(script, address, process, devices=1) for process in range(3)])
    assert re.findall("^= (.*)", "\n".join(printed), re.MULTILINE) == ["[2.0]", "[2.0]", "[]"]


DIFFERENTIATING_ROWS = """
import sys, jax, jax.numpy as jnp, numpy as np, meshcut
from jax.experimental.jet import jet

jax.distributed.initialize(sys.argv[2], 2, int(sys.argv[-1]))
total = meshcut.jit(jnp.sum, mesh := jax.sharding.Mesh(jax.devices(), ("data",)), jax.P("data"))
rows, whole = np.ones(8, np.float32), jax.device_put(np.ones(8, np.float32), jax.NamedSharding(mesh, jax.P("data")))
for call in (
    lambda: jax.grad(total)(rows),
    lambda: jax.jvp(total, (whole,), (rows,)),
    lambda: jax.vmap(total)(rows.reshape(2, 4)),
    lambda: jax.grad(lambda scale: scale * total(rows))(1.0),
    lambda: jax.grad(total)(whole),
    lambda: jax.jit(lambda: total(rows))(),
    lambda: jet(total, (whole,), ((whole,),)),
):
    try:
        call()
        print("\\n= ran")
    except meshcut.BadInput:
        print("\\n= refused")
"""


def test_a_split_numpy_argument_is_refused_even_if_it_is_differentiated(tmp_path):
    (tmp_path / "script.py").write_text(DIFFERENTIATING_ROWS)
    for output in outputs(start_two(tmp_path / "script.py")):
        assert re.findall("^= (.*)", output, re.MULTILINE) == ["refused"] * 4 + ["ran"] * 3


TRANSFORMING_ROWS = """
import sys, jax, jax.numpy as jnp, numpy as np, meshcut

jax.distributed.initialize(sys.argv[2], 2, int(sys.argv[-1]))
split = jax.NamedSharding(mesh := jax.sharding.Mesh(jax.devices(), ("data",)), jax.P("data"))
double = meshcut.jit(lambda x: 2 * x, mesh, split.spec, split.spec)
whole = jax.device_put(rows := np.ones(8, np.float32), split)

def on_the_current_mesh(x):
    with jax.set_mesh(mesh):
        return jax.checkpoint(meshcut.jit(lambda x: 2 * x, in_shardings=split.spec))(x)

for call in (
    jax.checkpoint(double),
    jax.grad(jax.checkpoint(lambda x: double(x).sum())),
    jax.linearize(double, whole)[1],
    lambda x: jax.vjp(double, whole)[1](x)[0],
    lambda x: jax.linear_transpose(double, whole)(x)[0],
    on_the_current_mesh,
    meshcut.jit(jax.grad(lambda x: double(x).sum()), mesh),
):
    try:
        call(rows)
        print(f"\\n= ran {call(whole).sum()}")
    except meshcut.BadInput:
        print(f"\\n= refused {call(whole).sum()}")
"""


def test_a_split_numpy_argument_is_refused_however_late_it_comes(tmp_path):
    (tmp_path / "script.py").write_text(TRANSFORMING_ROWS)
    for output in outputs(start_two(tmp_path / "script.py")):
        assert re.findall("^= (.*)", output, re.MULTILINE) == ["refused 16.0"] * 6 + ["ran 16.0"]


CALLING_ITS_OWN_PORT = """
import socket, sys, jax, meshcut
jax.distributed.initialize(f"127.0.0.1:{sys.argv[1]}", 1, 0)
with jax.set_mesh(jax.make_mesh((2,), ("x",), (jax.sharding.AxisType.Auto,))):
    meshcut.jit(lambda x: x + 1)(jax.numpy.zeros(2))
with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as stranger:
    stranger.sendall(b"PRI * HTTP/2.0\\r\\n\\r\\nSM\\r\\n\\r\\n")
    print("gRPC answers" if stranger.recv(9)[3:4] == b"\\4" else "closed")
"""


@pytest.mark.xfail(reason="a known issue", raises=pytest.fail.Exception, strict=True)
def test_the_users_own_coordination_service_answers_no_stranger(tmp_path):
    (tmp_path / "script.py").write_text(CALLING_ITS_OWN_PORT)
    if "closed" not in outputs([start(tmp_path / "script.py", free_ports(1), devices=2)])[0]:
        pytest.fail("It answers a caller that has proved nothing.")
