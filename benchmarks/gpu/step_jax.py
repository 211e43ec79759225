"""Times decoder_1b.py's step under jax.jit. Arguments: its settings as NAME=VALUE, and XLA's options as xla_NAME=JSON."""

import json
import os
import subprocess
import sys
import tempfile
import time

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common

common.prepare()
os.environ["XLA_PYTHON_CLIENT_MEM_FRACTION"], began = "0.88", time.time()
if not (
    is_child := "JAX_COMPILATION_CACHE_DIR" in os.environ
):  # A child compiles, so that autotuning's memory is given back.
    os.environ |= {"JAX_COMPILATION_CACHE_DIR": tempfile.mkdtemp(), "JAX_PERSISTENT_CACHE_MIN_COMPILE_TIME_SECS": "0"}
    subprocess.run([sys.executable, *sys.argv], check=True)
ready = time.time() - began
import decoder_1b
import jax

settings = dict(word.split("=") for word in sys.argv[1:])
options = {name: json.loads(settings.pop(name)) for name in list(settings) if name.startswith("xla_")}
job = decoder_1b.build({}, **settings)
init = jax.jit(job.init).lower(jax.random.key(0)).compile()
step = (
    jax.jit(job.step, donate_argnums=0)
    .lower(jax.eval_shape(job.init, jax.random.key(0)), job.batch(0))
    .compile(options)
)
memory = step.memory_analysis()
if is_child:
    os._exit(0)
with common.alone():
    state, batches, losses = init(jax.random.key(0)), [jax.device_put(job.batch(i)) for i in range(12)], []

    def call():
        global state
        state, metrics = step(state, batches[len(losses)])
        losses.append(metrics["loss"])
        return metrics

    ms = common.milliseconds(call, jax.block_until_ready, rounds=3, calls=3)
    peak = (jax.devices()[0].memory_stats() or {}).get("peak_bytes_in_use", 0)
    common.say(
        jax=sys.argv[1:],
        step_ms=round(ms, 1),
        ready_s=round(ready, 1),
        peak_gb=round(peak / 1e9, 1),
        temp_gb=round(memory.temp_size_in_bytes / 1e9, 1),
        losses=[float(losses[i]) for i in (0, 1, 9)],
    )
    common.say(**common.jax_kernels(call, 18))
    common.keep_hlo(step.as_text())
    os._exit(0)
