"""The command's build of a job gives the step, and a batch loader's the batches. The two must agree."""

import pytest

from tests.runtime.commands import train

TABLE = """
import jax.numpy as jnp, numpy as np, meshcut
TAGS = ["O", "PER", "ORG", "LOC", "MISC", "DATE", "TIME", "MONEY"]

def build(mesh, order, at=0):
    others = list(set(TAGS[1:])) if order == "set" else np.random.default_rng().permutation(TAGS[1:]).tolist()
    names = ["O", *others]
    tags = ["O"] * int(at) + TAGS * 4
    examples = [{"label": np.int32(names.index(tag)), "wanted": np.int32(TAGS.index(tag))} for tag in tags]
    table, noise = np.int32([*map(TAGS.index, names)]), np.random.default_rng().integers(1 << 30)
    if order != "set":
        examples = [each | {"noise": np.int32(noise * (number > int(at)))} for number, each in enumerate(examples)]
    step = lambda state, batch: (state + 1, {"wrong": (jnp.asarray(table)[batch["label"]] != batch["wanted"]).sum()})
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), meshcut.data.Feed(examples, batch_size=8), step)
"""


def test_a_set_has_one_order_in_all_of_a_runs_processes(tmp_path):
    (job := tmp_path / "job.py").write_text(TABLE)
    with train(
        tmp_path / "run", "--set=order=set", steps=1, mesh="data=1", job=job, prefix=("env", "-u", "PYTHONHASHSEED")
    ) as run:
        assert run.result()["metrics"]["wrong"] == 0


@pytest.mark.parametrize(("at", "subject"), [(0, ""), (32, 'an example of "data"')])
def test_two_builds_that_differ_after_the_first_row_take_no_step(tmp_path, at, subject):
    (job := tmp_path / "job.py").write_text(TABLE)
    with train(tmp_path / "run", "--set=order=random", f"--set=at={at}", steps=1, mesh="data=1", job=job) as run:
        assert f"{subject} has other values than when the command started" in run.refusal(exit_code=1)
        assert not run.events("step")
