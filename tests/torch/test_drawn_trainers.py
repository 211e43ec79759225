"""A drawn trainer gives the logs and the weights of its own `train`, or is refused before its first step."""

from functools import partial

import pytest

torch = pytest.importorskip("torch")

import meshcut.torch  # noqa: E402
from meshcut import BadInput  # noqa: E402
from meshcut.data.cursor import Cursor  # noqa: E402
from meshcut.data.forks import Fork  # noqa: E402
from meshcut.data.items import Start  # noqa: E402
from meshcut.data.reading import Reading, feed_of  # noqa: E402
from tests.torch import drawn_trainers  # noqa: E402
from tests.torch.drawn_exports import offline_in  # noqa: E402
from tests.torch.eager_loop import initial_state, relative_error, translated  # noqa: E402


@pytest.fixture(autouse=True)
def offline(tmp_path):
    with offline_in(tmp_path):
        yield


def job_of(data, count, traits, arguments):
    create = partial(drawn_trainers.create, data, count, traits, arguments)
    return meshcut.torch.from_trainer({"data": 1}, create if "made by a function" in traits else create())


@pytest.mark.parametrize("seed", range(24))
def test_a_drawn_trainer_trains_as_it_does_itself(seed):
    drawn = drawn_trainers.draw(seed)
    (trainer := drawn_trainers.create(*drawn)).train()
    job = job_of(*drawn)
    got = translated(job, initial_state(job), trainer.state.global_step)
    for ours, theirs in zip(got.metrics, trainer.state.log_history[:-1], strict=True):
        del theirs["step"]
        assert {name: float(ours[name]) for name in theirs} == pytest.approx(theirs, rel=1e-3, abs=1e-5), drawn
    for name, tensor in trainer.model.named_parameters():
        assert relative_error(got.tensors[f"params/{name}"], tensor.detach()) < 1e-3, (name, drawn)


@pytest.mark.parametrize("by_function", [False, True])
@pytest.mark.parametrize("trait", drawn_trainers.SHARING)
def test_a_step_that_shares_a_variable_with_the_loop_is_refused_before_it_is_taken(trait, by_function):
    job = job_of("list", 8, {trait, *["made by a function"] * by_function}, {})
    with pytest.raises(BadInput, match=r"`.*(shift|should_training_stop|calls|log_history|parts|offset)`"):
        initial_state(job)
        with Reading(job.batch, Cursor()).batch(0):
            job.batch(0)


@pytest.mark.parametrize("data", ["by epoch", "stream"])
def test_a_late_resume_fetches_no_earlier_batch(data):
    trainer = drawn_trainers.create(data, 200, set(), {"max_steps": 130})
    (loop,) = feed_of(meshcut.torch.from_trainer({"data": 1}, trainer).batch).sources_of("data")

    def read(mark, count):
        items = filter(None, loop.loop(Start(mark=mark)))
        fork = Fork(lambda: ((str(x.batch["parts"]), x.mark(), trainer.data_collator.calls) for x in items))
        return [fork.take() for _ in range(count)]

    whole = read(None, 130)
    rest = read(whole[124][1], 5)
    assert [each[0] for each in rest] == [each[0] for each in whole[125:]]
    assert rest[-1][2] < 25 < 260 <= whole[-1][2]
