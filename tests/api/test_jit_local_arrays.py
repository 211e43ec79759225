"""Processes may not mix arrays of their own under `meshcut.jit`, and may each trace again when they like."""

import re

import pytest

from tests.api.test_jit_across_processes import outputs, start_two

pytestmark = pytest.mark.processes

START = """
import os, sys, jax, jax.numpy as jnp, numpy as np, meshcut

os.environ["MESHCUT_AGREEMENT_TIMEOUT_S"] = "120"
jax.distributed.initialize(sys.argv[2], 2, own := int(sys.argv[-1]))
split = jax.NamedSharding(mesh := jax.sharding.Mesh(jax.devices(), ("data",)), jax.P("data"))
ones = np.ones((512, 256), np.float32)
"""
OWN_ROWS = """
loss, double = meshcut.jit(lambda x: abs(x @ x.T).mean(), mesh), meshcut.jit(lambda x: 2 * x, mesh, None, split.spec)
for call in (loss, double, double.lower(ones).compile(), lambda x: double(jnp.asarray(x))):
    call(ones), call(ones)
    try:
        call(ones + own)
        print("\\n= ran")
    except meshcut.MeshcutError as error:
        print("\\n=", "refused" if "make_array_from_process_local_data" in str(error) else error)
"""
TRACING_AGAIN = """
x = jax.make_array_from_callback(ones.shape, split, lambda index: ones[index])
double, total = meshcut.jit(lambda x: 2 * x, mesh), meshcut.jit(jnp.sum, mesh)
for _ in range(2):
    print("\\n=", float(total(double(x))) / ones.size)
    if own == 0:
        double.clear_cache()
"""


@pytest.mark.parametrize(
    ("script", "wanted"), [(OWN_ROWS, ["refused"] * 4), (TRACING_AGAIN, ["2.0"] * 2)], ids=["own rows", "tracing again"]
)
def test_each_process_prints_what_it_should(script, wanted, tmp_path):
    (tmp_path / "script.py").write_text(START + script)
    for output in outputs(start_two(tmp_path / "script.py")):
        assert re.findall("^= (.*)", output, re.MULTILINE) == wanted
