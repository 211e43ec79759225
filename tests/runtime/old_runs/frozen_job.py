"""The job of tokens_job.py with a leaf that never changes, so that its commits use a base."""

import dataclasses

import jax.numpy as jnp
import tokens_job


def build(mesh):
    job = tokens_job.build(mesh)

    def step(state, batch):
        changed, metrics = job.step(state, batch)
        return state | changed, metrics

    return dataclasses.replace(job, init=lambda key: job.init(key) | {"frozen": jnp.arange(40_000) % 7}, step=step)
