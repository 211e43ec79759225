"""A source is moved only on proof, and a job that would otherwise repeat or skip examples is refused."""

import contextlib
import dataclasses
import functools
import time

import numpy as np
import pytest
from msgspec.structs import replace

from meshcut.data import Examples, Rows, Schedule, Stream, TokenFiles
from meshcut.epochs import Epochs, Reach
from meshcut.errors import BadInput
from meshcut.places import HandOver, Offset, Placing, placing
from meshcut.runtime.protocol.batch_hashes import BatchHashes, BatchHistory
from tests.support.places import PaperRun
from tests.test_own_numbering import corpus, epochs, fork, pair, plainly, schedule, stream

both = pytest.mark.parametrize("change", [fork, schedule])


def tokens(files, size: int, length: int, seed=None):
    source = TokenFiles(files, size, length, seed)
    return lambda n: np.ravel(source(n)["inputs"])


def with_rare(common, rare, every: int, shift: int = 0):
    return lambda n: rare(shift + n // every) if n % every == every - 1 else common(n - n // every)


@pytest.mark.parametrize("is_lazy", [True, False])
def test_a_new_source_is_not_parted_from_rows_that_go_by_the_batchs_number(is_lazy):
    def pairs(first, shift=0):
        def batch(n):
            images = Rows((2,), "int32", lambda row: first + 2 * (n - shift) + row)
            return [images if is_lazy else np.asarray(images), labels(n - shift)]

        labels = corpus(first, 2)
        return batch

    (run := PaperRun()).train(pairs(0), 4)
    for refused in (lambda: run.train(pairs(1000), 1), lambda: Schedule({0: pairs(0), 4: pairs(1000)})(4)):
        with pytest.raises(BadInput, match="go by the batch's number"):
            refused()
    assert np.ravel(run.train(pairs(1000, 4), 1)).tolist() == [1000, 1001] * 2


def test_noise_masks_and_rates_that_go_by_the_batchs_number_are_no_obstacle():
    def masked(source):
        def batch(n):
            noise = np.random.default_rng(n).integers(0, 9, source.batch_size)
            return [source(n), noise, np.asarray(source(n)) + noise, np.full(source.batch_size, n), np.float32(n)]

        return batch

    (run := PaperRun()).train(masked(corpus(0, 4)), 4)
    assert run.train(masked(corpus(1000, 4)), 1)[0][0][0] == 1000


@both
def test_a_function_goes_on_in_its_tokens_at_another_length(tmp_path, change):
    np.save(file := tmp_path / "tokens.npy", np.arange(1000))
    assert change(tokens(file, 3, 2), 4, tokens(file, 1, 4), 2) == list(range(24, 32))
    with pytest.raises(BadInput, match="another `seed`"):
        change(tokens(file, 2, 2, seed=0), 4, tokens(file, 1, 4, seed=0), 1)


@pytest.mark.parametrize("length", [2, 8])
@pytest.mark.parametrize("is_scheduled", [False, True])
def test_a_corpus_has_one_place_whatever_lengths_it_has_had(tmp_path, length, is_scheduled):
    np.save(file := tmp_path / "tokens.npy", np.arange(1000))
    run, stages = PaperRun(), {0: tokens(file, 1, 2), 4: tokens(file, 1, 4)}
    for stage in stages.values():
        run.train(Schedule(stages) if is_scheduled else stage, 4)
    assert run.train(tokens(file, 1, length), 1)[0][0] == 24


@both
@pytest.mark.parametrize("at", [15, 35])
def test_files_may_be_added_only_after_the_place(tmp_path, change, at):
    for number, file in enumerate(files := [tmp_path / f"{number}.npy" for number in range(3)]):
        np.save(file, np.arange(10_000 * number, 10_000 * number + 2001))
    assert change(tokens(files[:2], 1, 200), at, tokens(files, 1, 100), 1)[0] == 11_000
    with pytest.raises(BadInput, match="added or removed before"):
        change(tokens(files[::2], 1, 200), at, tokens(files, 1, 200), 1)


@both
@pytest.mark.parametrize(("at", "first"), [(3, 12), (8, 12), (10, 20)])
def test_a_dataset_that_is_extended_in_any_pass_goes_on(change, at, first):
    assert change(corpus(0, 4, 20), at, corpus(0, 4, 30), 1)[0] == first


@both
def test_a_dataset_may_gain_a_column_and_another_dtype(change):
    def ids(kind, **more):
        source = Examples([{"ids": kind(n), **more} for n in range(100)], 2)
        return lambda n: source(n)["ids"]

    assert change(ids(np.int16), 5, ids(np.int32, a_weight=1.0), 1) == [10, 11]


@both
@pytest.mark.parametrize("size", [2, 4])
def test_a_rare_source_goes_on(change, size):
    before, after = with_rare(corpus(0, 2), corpus(1000, 2), 150), with_rare(corpus(200, size), corpus(1000, size), 150)
    assert [each for each in change(before, 370, after, 250) if each >= 1000] == list(range(1004, 1004 + 2 * size))


@both
def test_a_rare_sources_own_shift_is_kept(change):
    after = with_rare(corpus(0, 2), corpus(1000, 2), 10, shift=10)
    assert change(corpus(0, 2), 4, after, 30) == plainly(after, 4, 30)


def test_a_source_is_not_begun_again_after_a_stage_that_keeps_its_batches():
    source = corpus(0, 2)
    assert schedule(functools.cache(lambda n: np.asarray(source(n))), 5, source, 2) == [10, 11, 12, 13]


def test_the_leader_admits_no_batch_that_contradicts_the_recorded_places():
    common, rare = corpus(0, 2), corpus(1000, 2)
    batch, history = Schedule({0: lambda n: common(n - 1) if n else rare(0), 1100: rare}), BatchHistory()
    disputes = []
    for number in range(1101):
        with placing(Placing(HandOver())) as block:
            batch(number)
        disputes.append(history.admit(number + 1, {"a": BatchHashes({}, places=tuple(block.reached))}, str))
    assert not any(disputes[:-1]) and "batch(1100) would repeat or skip" in disputes[-1].reason


def test_a_stage_that_has_begun_stays_where_its_run_has_put_it():
    def batch():
        return Schedule({0: corpus(0, 2), 5: corpus(0, 2, 120)})

    (run := PaperRun()).train(batch(), 7)
    first, second = run.places.reached
    run.places = replace(run.places, reached=(first, replace(second, position=4)))  # Older rules began it anew.
    assert run.train(batch(), 1, may_change=False)[0].tolist() == [4, 5]


def test_a_stage_that_only_refers_to_a_source_has_not_used_it():
    real = corpus(1000, 4)
    assert schedule(lambda n: np.full(real.batch_size, n), 5, real, 1)[0] == 1000


def test_a_source_goes_on_beside_a_fixed_call():
    def batch(size):
        source = corpus(0, size)
        return lambda n: np.concatenate([source(n), source(0)])

    assert fork(batch(4), 10, batch(2), 1) == [40, 41, 0, 1]


@pytest.mark.parametrize("may_change", [False, True])
@pytest.mark.parametrize(("old", "new"), [(200, 200), (200, 499), (499, 200)])
def test_each_command_finds_the_epoch_that_the_job_has_now(may_change, old, new):
    (run := PaperRun()).train(corpus(0, 4, 999), 10)
    run.train(epochs(corpus(0, 2, 999), old), 10)
    seen = np.concatenate(run.train(epochs(corpus(0, 2, 999), new), 195, may_change))
    assert seen.tolist() == [(60 + n) % (2 * new) for n in range(390)]


def test_an_epoch_is_found_in_a_stage_that_ends_soon_after_it():
    def batch(size):
        return Schedule({0: epochs(corpus(0, size, 999), 400 // size), 250: corpus(5000, 2)})

    assert fork(batch(4), 10, batch(2), 600)[:480] == [(40 + n) % 400 for n in range(480)]


def test_a_command_gives_up_a_far_batch_that_waits_for_its_data():
    def batch(n):
        time.sleep(600 * (n > 1000))
        return source(n % 2000)

    def epoch(steps):
        return Epochs(batch, 10, [(10, 10)]).of(source.own_name, Offset.of(source.key(), 10, 40), Reach(steps, 2))

    source = corpus(0, 2)
    with pytest.raises(BadInput, match=r"wait for its data. Give --steps 510 "):
        epoch(5000)
    assert not epoch(510)


def test_an_epoch_is_not_missed_behind_files_that_are_yet_to_come():
    def batch(n):
        if n >= present:
            raise FileNotFoundError
        return source(n % 200)

    present, source = 150, corpus(0, 2, 999)
    with pytest.raises(BadInput, match=r"batch\(150\) on, which cannot read its data yet. Give --steps 137 "):
        fork(corpus(0, 4, 999), 10, batch, 300)
    assert fork(corpus(0, 4, 999), 10, batch, 127) == list(range(40, 294))


def test_a_moved_stage_may_not_go_back_where_no_epoch_has_been_found():
    source = corpus(0, 4, 999)
    with pytest.raises(BadInput, match="goes back to call 0"):
        schedule(corpus(0, 2, 999), 10, lambda n: source(0 if n == 100 else n), 100)


def test_a_stage_may_not_cache_a_stream_only_for_later_batches():
    cached = functools.cache(source := stream(1000))
    with pytest.raises(BadInput, match="keeps the batches of a Stream"):
        Schedule({0: corpus(0, 4), 10: lambda n: (cached if n >= 10 else source)(n)})(10)


def test_features_are_not_disabled_for_a_history_that_may_have_used_them():
    def hashes(value, *features):
        return BatchHashes({(("batch", "x"), 0): value, (("first_batch", "x"), 0): 0}, features=features)

    (first := BatchHistory()).admit(1, {"new": hashes(1, "AVX2")}, str)
    (resumed := BatchHistory()).begin_at(first.to_commit(1))
    assert not resumed.admit(2, {"new": hashes(2, "AVX2"), "old": hashes(2)}, str)
    assert resumed.admit(3, {"new": hashes(3, "AVX2"), "old": hashes(4)}, str) and not resumed.disabled_features


@both
def test_labels_that_the_function_holds_are_an_obstacle_beside_an_augmentation(change):
    def pairs(first):
        images, labels = corpus(first, 2), np.arange(100)
        return lambda n: [images(n)[:] + np.random.default_rng(n).integers(0, 2, 2), labels[2 * n % 100 :][:2]]

    with pytest.raises(BadInput, match="go by the batch's number"):
        change(pairs(0), 4, pairs(1000), 1)


@both
def test_a_seed_for_each_row_is_no_obstacle_to_another_batch_size(change):
    def seeded(size):
        source = corpus(0, size)
        return lambda n: [source(n), n * size + np.arange(size)]

    assert change(seeded(2), 5, seeded(4), 1)[0] == [10, 11, 12, 13]


def test_stored_rows_are_an_obstacle_beside_noise_too():
    def pairs(first):
        labels = corpus(first, 2)
        return lambda n: [first + 2 * n + np.arange(2), labels(n), np.random.default_rng(n).random(2)]

    with pytest.raises(BadInput):
        Schedule({0: pairs(0), 4: pairs(1000)})(4)


def test_a_rare_source_that_older_rules_have_moved_stays_there():
    def batch(shift):
        return Schedule({0: corpus(0, 2), 4: with_rare(corpus(0, 2), corpus(1000, 2), 10, shift)})

    (run := PaperRun()).train(batch(0), 10)
    *others, rare = run.places.reached
    run.places = replace(run.places, reached=(*others, replace(rare, calls=11)))  # They undid a shift of 10.
    assert run.train(batch(10), 10, may_change=False)[-1].tolist() == [1002, 1003]
    assert run.train(batch(10), 10)[-1].tolist() == [1004, 1005]


def test_a_shift_that_is_added_to_a_stage_that_has_begun_is_not_taken_for_an_undone_one():
    def batch(shift):
        source = corpus(1000, 2)
        return Schedule({0: corpus(0, 2), 4: lambda n: source(n + shift)})

    assert fork(batch(0), 10, batch(20), 1) == [1052, 1053]


@both
@pytest.mark.parametrize(("first", "wanted"), [(0, [20, 21]), (1000, [1000, 1001])])
def test_a_source_that_is_called_inside_lazy_rows_is_placed(change, first, wanted):
    def lazily(source):
        return lambda n: Rows((source.batch_size,), "int32", lambda row: source(n)[row])

    assert change(lazily(corpus(0, 4)), 5, lazily(corpus(first, 2)), 1) == wanted


@both
@pytest.mark.parametrize(("first", "wanted"), [(0, [20, 21, 2, 3]), (1000, [1000, 1001, 1002, 1003])])
def test_a_source_is_placed_when_a_fixed_call_is_added(change, first, wanted):
    source = corpus(first, 2)
    assert change(corpus(0, 4), 5, lambda n: np.concatenate([source(n), source(1)]), 1) == wanted


def test_a_corpus_that_becomes_rare_goes_on_although_its_first_call_is_far_off():
    assert fork(corpus(1000, 2), 5, with_rare(corpus(0, 2), corpus(1000, 2), 100), 95)[-2:] == [1010, 1011]


@pytest.mark.parametrize("is_lazy", [False, True])
def test_a_stage_whose_source_an_older_build_overlooked_stays_where_it_was(is_lazy):
    def stage(n):
        return Rows((2,), "int32", lambda row: source(n)[row]) if is_lazy else source(n)[:] + 0 * source(0)[:]

    first, source = corpus(0, 2), corpus(1000, 2)
    (run := PaperRun()).train(lambda n: first(n) if n < 5 else stage(n), 8)
    assert run.train(Schedule({0: first, 5: stage}), 1, may_change=False)[0].tolist() == [1016, 1017]


class AttributeDict(dict):
    def __init__(self, **items):
        super().__init__(items)
        self.__dict__ = self


@dataclasses.dataclass
class WithMask:
    ids: np.ndarray

    def __post_init__(self):
        self.mask = -self.ids


@pytest.mark.parametrize("container", [lambda ids: AttributeDict(ids=ids, mask=-ids), WithMask])
def test_a_batch_that_is_joined_from_two_has_its_attributes_joined_too(container):
    def batch(size):
        source = Stream([container(ids) for ids in np.arange(120).reshape(-1, size)])
        return lambda n: (lambda made: np.concatenate([made.ids, made.mask]))(source(n))

    assert fork(batch(3), 3, batch(2), 1) == [9, 10, -9, -10]


def in_three_sizes(calls, firsts=(5, 9)) -> Schedule:
    def stage(source):
        return lambda n: [np.asarray(source(call)) for call in calls(n)]

    return Schedule({at: stage(corpus(0, size, 1000)) for at, size in zip((0, *firsts), (4, 8, 2), strict=True)})


@pytest.mark.parametrize("firsts", [(5, 9), (20, 24)], ids=str)
@pytest.mark.parametrize("earlier", [lambda n: n // 4, lambda n: n // 16, lambda n: n % 3, lambda n: max(n - 8, 0)])
def test_a_source_goes_on_from_its_place_beside_a_call_that_looks_back(earlier, firsts):
    made = PaperRun().train(in_three_sizes(lambda n: (n, earlier(n)), firsts), 40)
    seen = np.concatenate([new for new, _ in made]).tolist()
    assert seen == list(range(len(seen)))


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("firsts", [(5, 9), (20, 24)], ids=str)
def test_a_replayed_batch_that_happens_to_be_the_last_makes_a_source_skip_nothing(firsts, seed):
    def calls(n):
        return n, n - 1 if n in firsts else int(np.random.default_rng([seed, n]).integers(n + 1))

    seen = np.concatenate([new for new, _ in PaperRun().train(in_three_sizes(calls, firsts), 40)]).tolist()
    assert seen == list(range(len(seen)))


@pytest.mark.parametrize("first", [3, 8, 10, 30])
def test_a_steady_pair_of_calls_goes_on_from_its_lower_one(first):
    made = PaperRun().train(in_three_sizes(lambda n: (max(n - 1, 0), n), (first, 40)), first + 1)
    assert [rows[0] for rows in made[first]] == [4 * first, 4 * first + 8]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The two calls look like such a pair.")
def test_a_source_skips_nothing_beside_a_steady_call_of_its_last_batch():
    made = PaperRun().train(in_three_sizes(lambda n: (n, max(n - 1, 0)), (5, 40)), 8)
    seen = np.concatenate([new for new, _ in made]).tolist()
    assert seen == list(range(len(seen)))


def test_a_fork_goes_on_from_its_place_beside_a_call_that_looks_back():
    before, after = (pair(source, lambda n, s=source: s(n // 4)) for source in (corpus(0, 4), corpus(0, 2)))
    assert fork(before, 9, after, 2) == [36, 37, 4, 5, 38, 39, 4, 5]


@pytest.mark.parametrize(
    ("earlier", "position", "wanted"), [(4, 60, [[60, 20], [68, 20]]), (16, 68, [[68, 20], [76, 20]])]
)
def test_a_stage_whose_lowest_call_an_older_build_has_placed_stays_there(earlier, position, wanted):
    (run := PaperRun()).train(in_three_sizes(lambda n: (n, n // earlier)), 6)
    run.places = replace(run.places, reached=(run.places.reached[0], replace(run.places.reached[1], position=position)))
    assert np.array(run.train(in_three_sizes(lambda n: (n, n // earlier)), 2, False))[..., 0].tolist() == wanted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/call_that_looks_back_unplaces_a_source.md")
def test_a_call_that_looks_back_beside_calls_of_other_numbers_repeats_no_examples():
    with contextlib.suppress(BadInput):
        made = PaperRun().train(in_three_sizes(lambda n: (2 * n, 2 * n + 1, n // 4)), 12)
        seen = np.concatenate([rows for each in made for rows in each[:2]]).tolist()
        assert seen == list(range(len(seen)))
