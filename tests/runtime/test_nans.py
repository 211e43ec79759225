"""A NaN in the state is reported at its step, and never costs the commit before it."""

import ml_dtypes
import numpy as np
import pytest

from meshcut import commits
from meshcut.backends.host.nans import count_nans
from tests.runtime.commands import JOB, Command, train


def train_until(steps: int, run_dir, *arguments) -> Command:
    return train(run_dir, *arguments, job=JOB.with_name("nan_job.py"), mesh="data=3", steps=steps)


def kept_steps(run_dir) -> list[int]:
    return [commit.step for commit in commits.open_log(run_dir).commits]


def nans_of(run: Command) -> list[tuple[int, str]]:
    return [(event["step"], event["leaf"]) for event in run.events("nan")]


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "float8_e4m3fn", "float8_e4m3fnuz", "float8_e5m2"])
def test_every_bit_pattern_of_a_small_float_is_judged_as_numpy_judges_it(dtype):
    size = np.dtype(dtype).itemsize
    patterns = np.arange(256**size).astype(f"u{size}").view(dtype)
    with np.errstate(invalid="ignore"):
        is_nan = np.isnan(patterns)
        assert count_nans(patterns[~is_nan]) == 0
        assert count_nans(patterns) == is_nan.sum()
        assert all(count_nans(nan) == 1 for nan in patterns[is_nan, None])


@pytest.mark.parametrize("dtype", [np.float32, np.float64, np.complex64, ml_dtypes.bfloat16])
def test_only_the_nans_inside_a_strided_view_are_counted(dtype):
    array = np.full((300, 200), np.inf, dtype)
    array[::2] = -np.inf
    array[:, 150:] = np.nan
    assert count_nans(array[:, :150]) == 0
    assert count_nans(array[:, 100:151]) == 300
    assert count_nans(array[0, 199, ...]) == 1


@pytest.mark.processes
def test_a_nan_stops_the_run_and_the_commit_before_it_outlives_later_resumes(tmp_path):
    with train_until(20, tmp_path, "--set", "nan_at=8", "--commit-every", 2, "--keep", 2) as run:
        assert "step 8" in run.refusal(exit_code=1)
        assert nans_of(run) == [(8, "weights")]
    assert kept_steps(tmp_path) == [6, 7]
    with train_until(20, tmp_path) as run:  # Infinities, placeholders, padding and discarded NaNs stop nothing.
        run.result()
        assert len(nans_of(run)) == 1
    assert kept_steps(tmp_path) == [save.step for save in commits.Shards(tmp_path).saves()] == [7, 18, 20]


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_run_that_continues_past_a_nan_can_go_back_to_the_commit_before_it(tmp_path, engine):
    arguments = "--engine", engine, "--commit-every", 3, "--keep", 2
    with train_until(15, tmp_path, *arguments, "--set", "nan_at=5", "--on-nan", "continue") as run:
        run.result()
        assert nans_of(run) == [(5, "weights")]
    assert kept_steps(tmp_path) == [3, 12, 15]
    with train_until(7, tmp_path, *arguments, "--from-step", 3) as run:
        run.result()
    assert kept_steps(tmp_path) == [3, 6, 7]
    with commits.read_saved(tmp_path) as reader:
        assert reader.read_whole("weights").tolist() == [8.0] * 7
