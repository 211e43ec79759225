"""PyTorch's seeds mean what they mean in eager PyTorch, wherever a job sets them."""

import numpy as np
import pytest
from safetensors.numpy import load_file

torch = pytest.importorskip("torch")
import jax  # noqa: E402
from torch.nn.functional import dropout  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut.frontend.trace import trace_job  # noqa: E402
from tests.torch.eager_loop import initial_state, translated  # noqa: E402

SEEDERS = {
    "host": torch.manual_seed,
    "large": lambda seed: torch.manual_seed(seed << 40 | seed),
    "generator": lambda seed: torch.default_generator.manual_seed(seed),
    "cuda": lambda seed: torch.cuda.manual_seed(seed),
    "every_gpu": lambda seed: (torch.manual_seed(0), torch.cuda.manual_seed_all(seed)),
}


def job(in_make=lambda: None, step=None, batch=lambda n: torch.ones(64)):
    def make():
        in_make()
        return torch.nn.Linear(64, 1, device="cuda"), None

    masks = lambda model, _, x: {"mask": dropout(x.cuda(), 0.5)}
    return meshcut.torch.job({"data": 1}, make, step or masks, batch)


def outcome(job):
    state = jax.jit(job.init)(job.first_key(0))
    return state["params/weight"].tobytes(), translated(job, state, 1).metrics[0]["mask"].tobytes()


def seeded(where, seeder, seed):
    if where == "before":
        seeder(seed)
    made = job(lambda: where == "make" and seeder(seed))
    if where == "after":
        seeder(seed)
    return made


@pytest.mark.parametrize("where", ["before", "make", "after"])
@pytest.mark.parametrize("name", SEEDERS)
def test_two_seeds_give_two_runs_and_one_gives_one(where, name):
    one, other, again = (outcome(seeded(where, SEEDERS[name], seed)) for seed in (1, 2, 1))
    assert one == again and one[0] != other[0] and one[1] != other[1]


def test_jobs_that_are_built_in_a_row_keep_their_own_seeds():
    jobs = [seeded("before", torch.manual_seed, seed) for seed in (1, 2)]
    assert [outcome(each) for each in jobs] == [outcome(seeded("before", torch.manual_seed, x)) for x in (1, 2)]


def test_each_command_sees_the_seed_and_the_variables_of_its_time():
    scale = [1]
    made, seen = job(step=lambda model, _, x: {"mask": x * scale[0]}), set()
    for scale[0] in (1, 2):
        torch.manual_seed(scale[0])
        seen.update(outcome(made.for_a_command()))
    assert len(seen) == 4


def test_a_seed_at_the_start_of_make_replaces_an_earlier_one():
    assert len({(torch.manual_seed(seed), outcome(job(lambda: torch.manual_seed(7))))[1] for seed in (1, 2)}) == 1


def test_a_job_with_no_seed_gets_the_runs_key_although_a_batch_has_seeded():
    job(batch=lambda n: torch.rand(64, generator=torch.manual_seed(n))).batch(3)
    assert job().first_key(5) == jax.random.key(5)


def test_a_seed_is_no_part_of_the_program_that_a_resume_compares():
    jobs = job(), seeded("before", torch.manual_seed, 1)
    first, second = ({name: x.fingerprint.digest for name, x in trace_job(each).items()} for each in jobs)
    assert first == second


def draws(step):
    made = job(step=step)
    return translated(made, initial_state(made), 2).metrics


def test_cudas_seed_in_a_step_fixes_only_the_accelerators_draws():
    def step(model, _, x):
        drawn = {}
        for name in "ab":
            torch.cuda.manual_seed(3)
            drawn |= {name: dropout(x.cuda(), 0.5), f"host_{name}": torch.rand(9)}
        return drawn | {"next": torch.rand(64, device="cuda") < 0.5}

    first, second = draws(step)
    assert (first["a"] == first["b"]).all() and (first["a"] == second["a"]).all()
    assert ((first["a"] > 0) != first["next"]).any()
    assert len({each[name].tobytes() for each in (first, second) for name in ("host_a", "host_b")}) == 4


def test_cudas_state_can_be_put_back():
    def step(model, _, x):
        state, first = torch.cuda.get_rng_state(), dropout(x.cuda(), 0.5)
        torch.cuda.set_rng_state(state)
        return {"first": first, "second": dropout(x.cuda(), 0.5)}

    one, other = draws(step)
    assert (one["first"] == one["second"]).all() and (one["first"] != other["first"]).any()


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_a_recomputation_repeats_the_draws_of_cudas_seed(use_reentrant):
    def step(model, _, x):
        torch.cuda.manual_seed(3)
        x = x.cuda().requires_grad_()
        masked = checkpoint(lambda x: dropout(dropout(x, 0.5), 0.5), x, use_reentrant=use_reentrant)
        masked.sum().backward()
        return {"masked": masked, "gradient": x.grad}

    first = draws(step)[0]
    assert first["masked"].any() and (first["masked"] == first["gradient"]).all()


SWEPT = """
import torch, meshcut.torch
def build(mesh, seed):
    torch.manual_seed(int(seed))
    def step(model, _, x):
        torch.cuda.manual_seed(3)
        return {"y": torch.nn.functional.dropout(model(x.cuda())), "z": torch.rand(())}
    return meshcut.torch.job(mesh, lambda: (torch.nn.Linear(1, 8).cuda(), None), step, lambda n: torch.ones(1))
"""


@pytest.mark.processes
def test_a_sweep_over_seeds_trains_other_weights_and_passes_a_check(tmp_path):
    (path := tmp_path / "job.py").write_text(SWEPT)
    for seed in "12":
        meshcut.train(path, mesh={"data": 1}, steps=1, run_dir=tmp_path / seed, settings={"seed": seed})
        meshcut.export(tmp_path / seed, tmp_path / f"{seed}.safetensors")
    assert not np.array_equal(*(load_file(tmp_path / f"{seed}.safetensors")["params/weight"] for seed in "12"))
    assert meshcut.check(path, mesh={"data": 1}, settings={"seed": "1"}, steps=2, virtual=True).passed


@pytest.mark.parametrize("seeded", [lambda seed: torch.Generator().manual_seed(seed), torch.manual_seed])
def test_a_step_that_would_draw_the_numbers_of_make_again_is_refused(seeded):
    def drawing(seed, size):
        step = lambda *_: {"noise": torch.randn(size, generator=seeded(seed))}
        return job(lambda: torch.randn(9, generator=seeded(5)), step)

    with pytest.raises(meshcut.BadInput, match=r"(?s)a draw in make.*test_seeds.py:\d+"):
        initial_state(drawing(5, 9))
    initial_state(drawing(6, 9))
    initial_state(drawing(5, 4))


def rewound(generator):
    state, drawn = generator.get_state(), torch.randn(4, generator=generator)
    generator.set_state(state)
    return drawn


def seeded_afterwards(generator):
    drawn = torch.randn(4, generator=generator)
    generator.manual_seed(1)
    return drawn


@pytest.mark.parametrize("is_own", [False, True])
@pytest.mark.parametrize("draw", [rewound, seeded_afterwards, lambda x: torch.randn(4, generator=x.clone_state())])
def test_a_step_whose_draws_the_next_would_repeat_is_refused(draw, is_own):
    generator = torch.Generator()
    step = lambda *_: {"noise": draw(generator if is_own else torch.default_generator)}
    with pytest.raises(meshcut.BadInput, match=r"(?s)then rewinds it.*test_seeds.py:\d+"):
        initial_state(job(step=step))


def test_a_step_may_draw_the_same_numbers_twice_and_leave_an_equal_generator_idle():
    one, other = (torch.Generator().manual_seed(3) for _ in range(2))
    step = lambda *_: {"same": other and (rewound(one) == torch.randn(4, generator=one)).all()}
    assert translated(it := job(step=step), initial_state(it), 2).metrics[1]["same"]


@pytest.mark.parametrize("first", [lambda: torch.randn(4), lambda: torch.empty(9).normal_(), lambda: torch.rand(2, 2)])
def test_a_step_whose_last_draws_the_next_would_begin_with_is_refused(first):
    with pytest.raises(meshcut.BadInput, match=r"(?s)then rewinds it.*test_seeds.py:\d+"):
        initial_state(job(step=lambda *_: {"first": first(), "last": rewound(torch.default_generator)}))


def test_a_step_with_dropout_may_end_with_other_draws_that_it_rewinds():
    dropped = lambda: torch.nn.functional.dropout(torch.ones(64))
    it = job(step=lambda *_: {"first": dropped(), "last": rewound(torch.default_generator)})
    one, two = translated(it, initial_state(it), 2).metrics
    assert (one["first"] != two["first"]).any() and (one["last"] != two["last"]).all()
