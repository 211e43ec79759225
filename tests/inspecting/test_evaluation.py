"""An evaluation over a data set equals a plain loop's, whatever form the set has."""

import jax
import numpy as np
import pytest

import meshcut
from meshcut.compiler import compile_job
from meshcut.data import Examples, TokenFiles
from meshcut.data.sources import recording_sources
from meshcut.job import named_leaves
from meshcut.metrics.combining import Totals
from meshcut.runtime.loader.sets import look_at_sets

ROWS = np.arange(22, dtype=np.int32).reshape(11, 2)


class Loaded(Examples):
    def __call__(self, number):
        return np.asarray(super().__call__(number))


def rows_of(data, **options) -> list[list]:
    batch, length, *_ = meshcut.Evaluation(print, data, **options).batches
    return [np.asarray(jax.tree.leaves(batch(number))[0]).tolist() for number in range(length)]


@pytest.mark.parametrize(
    ("data", "options"),
    [
        (ROWS, {"batch_size": 4}),
        ({"x": ROWS, "y": ROWS[:, 0]}, {"batch_size": 4}),
        ((ROWS, ROWS[:, 0]), {"batch_size": 4}),
        ([{"x": row} for row in ROWS], {"batch_size": 4}),
        (Examples(ROWS, 4), {}),
        ([ROWS[:4], ROWS[4:8], ROWS[8:]], {}),
        (lambda number: ROWS[4 * number :][:4], {"count": 3}),
    ],
)
def test_every_form_of_data_gives_each_example_once(data, options):
    assert rows_of(data, **options) == [ROWS[:4].tolist(), ROWS[4:8].tolist(), ROWS[8:].tolist()]
    assert len(rows_of(data, **options | {"count": 2})) == 2


def test_token_files_give_each_sequence_once_and_are_no_part_of_the_training_data(tmp_path):
    np.save(tmp_path / "tokens.npy", np.arange(45, dtype=np.uint16))
    with recording_sources() as sources:
        evaluation = meshcut.Evaluation(print, TokenFiles(str(tmp_path / "*.npy"), batch_size=3, length=4))
    assert not sources
    assert sorted(row[0] for batch in rows_of(evaluation.data) for row in batch) == list(range(0, 44, 4))


def test_totals_are_those_of_the_whole_set():
    values, totals = np.random.default_rng(0).normal(size=(11, 3)).astype(np.float32), Totals()
    is_counted = (values > 0) & (np.arange(11) >= 4)[:, None]  # The first batch's weighted means are 0 / 0.
    for rows in (slice(4), slice(4, 8), slice(8, 11)):
        x, weight = values[rows], is_counted[rows].sum(0)
        with np.errstate(invalid="ignore"):
            mean = meshcut.Mean((x * is_counted[rows]).sum(0) / weight, weight)
        metrics = {"plain": x.mean(), "nested": {"mean": mean}}
        metrics |= {"sum": meshcut.Sum(np.int32(2**31 - 1)), "max": meshcut.Max(x.max()), "min": meshcut.Min(x.min())}
        totals.add(named_leaves(metrics), examples=len(x))
    result = totals.result()
    assert result.pop("nested/mean") == pytest.approx(values.mean(0, where=is_counted))
    assert result.pop("plain") == pytest.approx(values.mean())
    assert result == {"sum": 3 * (2**31 - 1), "max": values.max(), "min": values.min()}


@pytest.mark.parametrize(
    ("data", "options", "text"),
    [
        (lambda number: ROWS, {}, "count="),
        (ROWS, {}, "batch_size="),
        ((ROWS, ROWS), {}, "batch_size="),
        (iter([ROWS]), {}, "cannot be indexed"),
        ([], {}, "no examples"),
        ((ROWS, ROWS[1:]), {"batch_size": 4}, "10 and 11 rows"),
        ([ROWS, ROWS / 2], {}, "leaves, ranks and dtypes"),
        ([ROWS, ROWS[:, :1], ROWS], {}, r"one has the array \[11, 1\].*meshcut.Mean"),
        (ROWS, {"batch_size": 0}, "above 0"),
        (Loaded(ROWS, 4), {}, "only 3 new examples"),
    ],
)
def test_data_that_cannot_be_evaluated_on_is_refused(data, options, text):
    with pytest.raises(meshcut.BadInput, match=text):
        evaluations = {"valid": meshcut.Evaluation(lambda state, batch: state, data, **options)}
        job = meshcut.Job({"x": 1}, lambda key: 0.0, lambda n: 0, lambda w, x: (w, {}), evaluations=evaluations)
        look_at_sets(compile_job(job).bundle, evaluations)


@pytest.mark.parametrize(
    ("data", "options", "examples"),
    [
        (ROWS, {"batch_size": 4}, (4, 3)),
        (ROWS, {"batch_size": 4, "count": 2}, (4, 4)),
        (ROWS[:8], {"batch_size": 4}, (4, 4)),
        ([{"x": row} for row in ROWS], {"batch_size": 5}, (5, 1)),
        (Examples(ROWS, 4), {}, (4, 3)),
        ([ROWS[:4], ROWS[4:8], ROWS[8:]], {}, None),
        (lambda number: ROWS[4 * number :][:4], {"count": 3}, None),
    ],
)
def test_examples_are_counted_only_in_batches_that_meshcut_has_cut(data, options, examples):
    assert meshcut.Evaluation(print, data, **options).batches.examples == examples


@pytest.mark.parametrize(
    ("first", "last"),
    [
        ([(4, 8), (8,)], [(3, 2), (8,)]),
        ([(8, 4), ()], [(8, 3), ()]),
        ([(4, 8), (4,)], [(4, 2), (4,)]),
        ([(6,), (6, 5)], [(6,), (6, 1)]),  # The examples come second, beside an array that keeps its shape.
        ([(6,), (30,)], [(2,), (30,)]),  # Only the offsets are shorter.
    ],
)
def test_a_plain_metric_of_the_jobs_own_uneven_batches_is_refused_before_any_step(first, last, tmp_path):
    batches = [tuple(np.ones(shape, np.float32) for shape in shapes) for shapes in (first, last)]
    evaluations = {"valid": meshcut.Evaluation(lambda state, batch: {"loss": batch[0].mean()}, batches)}
    job = meshcut.Job({"x": 1}, lambda key: 0.0, lambda n: 0, lambda w, x: (w, {}), evaluations=evaluations)
    with pytest.raises(meshcut.BadInput, match=r"`loss` as meshcut\.Mean"):
        meshcut.train(job, steps=1, run_dir=tmp_path / "run", eval_every=1, observers=[])
    assert not list(tmp_path.glob("run/log/*"))


def job_of_graphs(evaluate):
    graphs = [{"edges": np.ones(edges), "labels": np.ones(labels)} for edges, labels in [(100, 4), (10, 3)]]
    evaluations = {"valid": meshcut.Evaluation(lambda state, batch: evaluate(batch["labels"].sum()), graphs)}
    return meshcut.Job({"x": 1}, lambda key: 0.0, lambda n: 0, lambda w, x: (w, {}), evaluations=evaluations)


def test_a_plain_metric_is_refused_if_the_arrays_disagree_on_the_last_batchs_share(tmp_path):
    job, refusal = job_of_graphs(lambda x: {"loss": x}), r"edges.*labels.*`loss` as meshcut.Mean"
    assert meshcut.train(job, steps=1, run_dir=tmp_path, observers=[]).committed_step == 1
    with pytest.raises(meshcut.BadInput, match=refusal):
        meshcut.train(job, steps=2, run_dir=tmp_path, eval_every=1, observers=[])
    with pytest.raises(meshcut.BadInput, match=refusal):
        meshcut.evaluate(job, run_dir=tmp_path)


def test_marked_metrics_and_prints_need_no_such_share(tmp_path):
    def evaluate(x):
        jax.debug.print("{}", x)
        return {"mean": meshcut.Mean(x, 2), "sum": meshcut.Sum(x), "all": meshcut.Histogram(x)}

    got = meshcut.train(job_of_graphs(evaluate), steps=1, run_dir=tmp_path, eval_every=1, observers=[]).evaluation
    assert (got["valid/mean"], got["valid/sum"]) == (3.5, 7)
