"""One process of multi-process JAX: one CPU device, Gloo collectives, asynchronous Orbax checkpoints.

It is tuned for failures too: no shutdown barrier after an error, and a warm compilation cache.
"""

import json
import os
import traceback
from pathlib import Path
from unittest import mock

import jax
import jax_job
from jax._src import distributed


def report(event: str, **fields):
    print(json.dumps({"event": event} | fields), flush=True)


def open_checkpoints(folder: Path):
    import orbax.checkpoint as ocp  # slow to import, so only runs that save pay for it

    options = ocp.CheckpointManagerOptions(max_to_keep=2, cleanup_tmp_directories=True)
    return ocp.CheckpointManager(folder.resolve(), options=options), ocp.args


def train(args):
    job = jax_job.ShardedJob(args, sorted(jax.devices(), key=lambda device: device.process_index))
    manager, orbax = open_checkpoints(args.run_dir / "checkpoints") if args.commit_every else (None, None)
    done = (manager and manager.latest_step()) or 0
    # Only process 0 writes JAX's compilation cache, and on CPU (unlike GPU) each process has its own
    # key. Posing as process 0 here gives every worker the warm cache that it would have on GPU.
    with mock.patch.object(distributed.global_state, "process_id", 0):
        step = job.lower().compile()
        state = None if done else job.initial_state(args.seed)
    if done:
        state = manager.restore(done, args=orbax.StandardRestore(job.state))
    report("resume", step=done)

    batch = job.batch_at(done)
    for number in range(done + 1, args.steps + 1):
        state, metrics = step(state, batch)
        batch = job.batch_at(number)
        jax.block_until_ready(state)
        report("step", step=number, metrics=jax.tree.map(lambda leaf: jax.device_get(leaf).tolist(), metrics))
        if manager and (number % args.commit_every == 0 or number == args.steps):
            manager.save(number, args=orbax.StandardSave(state))
    if manager:
        manager.close()


def work(args):
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_cpu_collectives_implementation", "gloo")
    if args.compilation_cache:
        jax.config.update("jax_compilation_cache_dir", str(args.compilation_cache))
        jax.config.update("jax_persistent_cache_min_compile_time_secs", 0)
    if (processes := jax_job.device_count(args)) > 1:
        jax.distributed.initialize(
            args.coordinator,
            processes,
            args.rank,
            cluster_detection_method="deactivate",
            heartbeat_timeout_seconds=args.heartbeat_timeout,
            coordinator_bind_address=args.coordinator if args.coordinator.startswith("127.") else None,
        )
    try:
        train(args)
    except Exception:
        traceback.print_exc()
        os._exit(1)
