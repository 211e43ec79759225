"""Writes the StableHLO of the step that a JAX user would run, for the compiler of an accelerator."""

import argparse
from pathlib import Path

import jax
import jax_job

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    jax_job.add_arguments(parser)
    parser.add_argument("--platform", choices=["cuda", "tpu"], required=True)
    parser.add_argument("--stablehlo", type=Path, required=True)
    args = parser.parse_args()
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_num_cpu_devices", jax_job.device_count(args))
    lowered = jax_job.ShardedJob(args, jax.devices()).lower(args.platform)
    args.stablehlo.write_text(lowered.as_text())
