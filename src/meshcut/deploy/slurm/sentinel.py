"""Requeues a job whose first node is lost before job.py has started its steps. With `--no-kill`, Slurm does not.

The batch script starts this on the second node before anything else. It leaves as soon as another job step runs.
"""

import contextlib
import os
import time

from meshcut.deploy.slurm import commands as slurm
from meshcut.deploy.slurm.allocation import RETRY_S, own_job, restarts_of
from meshcut.errors import MeshcutError


def stand_guard(job: str, own_step: str) -> None:
    """Returns when the job has other steps, or has left this allocation behind."""
    restarts = restarts_of(job)
    while True:
        with contextlib.suppress(MeshcutError):
            state = slurm.job_state(job)
            if not (state and state.is_running and state.restarts == restarts and state.may_be_requeued):
                return
            if _steps_of(job) - {own_step}:
                return
            if state.has_lost_its_script:
                slurm.requeue(job, state)
        time.sleep(RETRY_S)


def _steps_of(job: str) -> set[str]:
    listed = slurm.ask_slurm("squeue", "--noheader", "--steps", f"--jobs={job}", "--format=%i")
    return {step for line in listed.split() if (step := line.rpartition(".")[2]).isdecimal()}


if __name__ == "__main__":
    stand_guard(own_job(), os.environ["SLURM_STEP_ID"])
