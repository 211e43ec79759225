"""The trace function of a recording is suspended only around code that cannot be the user's."""

import contextlib
import subprocess
import sys

import pytest

torch = pytest.importorskip("torch")

from meshcut.frontend.torch.symbolic import registry  # noqa: E402
from meshcut.frontend.torch.tracing import unwatched  # noqa: E402


@pytest.fixture(autouse=True)
def _without_other_tests_translations(monkeypatch):
    monkeypatch.setattr(unwatched, "_BUILT_IN", dict(registry.TRANSLATIONS))
    unwatched._runs_only_own_code.cache_clear()
    yield
    unwatched._runs_only_own_code.cache_clear()


def seen_around(op, is_alone=True):
    """Returns which functions a trace function sees: one that interprets `op` and fails, and one that follows."""

    def inside(*_):
        raise KeyboardInterrupt

    def after():
        pass

    def trace(frame, *_):
        seen.append(frame.f_code.co_name)

    seen, previous, trace.is_alone = [], sys.gettrace(), is_alone
    sys.settrace(trace)
    try:
        with contextlib.suppress(KeyboardInterrupt):
            unwatched.unwatched(inside, op, (), {})
        after()
    finally:
        sys.settrace(previous)
    return [name for name in seen if name in ("inside", "after")]


def test_tracing_goes_on_after_an_operator_has_failed():
    assert seen_around(torch.ops.aten.neg.default) == ["after"]


def test_a_debugger_and_other_libraries_operators_stay_traced():
    assert seen_around(torch.ops.aten.neg.default, is_alone=False) == ["inside", "after"]
    assert seen_around(torch.ops.prims.neg.default) == ["inside", "after"]


def test_a_translation_of_the_users_keeps_every_operator_traced(monkeypatch):
    assert seen_around(torch.ops.aten.neg.default) == ["after"]
    monkeypatch.setitem(registry.TRANSLATIONS, "tests::unused", None)  # This removes it afterwards.
    registry.translation("tests::unused")(lambda x: x)
    assert seen_around(torch.ops.aten.neg.default) == ["inside", "after"]


def test_all_of_meshcuts_own_translations_count_as_built_in():
    code = "import meshcut.torch, torch; from meshcut.frontend.torch.tracing import unwatched as u; "
    code += "assert u._runs_only_own_code(torch.ops.aten.neg.default)"
    subprocess.run([sys.executable, "-c", code], check=True)
