"""The checker's own tools do what the judge takes for granted."""

import ast
import re
from collections import Counter

import pytest

from checker.faults import INJECTORS
from checker.judge import judge
from checker.kinds import KINDS
from checker.record import Log, Record
from checker.recorder import EventFile, record_history
from checker.schedule import NOT_ON_ENGINE, draw_scenarios
from checker.system import REPOSITORY


@pytest.mark.parametrize("engine", NOT_ON_ENGINE)
def test_every_kind_of_fault_can_be_injected_and_is_scheduled_in_every_round(engine):
    assert not set.intersection(*NOT_ON_ENGINE.values())
    assert INJECTORS.keys() == KINDS.keys()
    scenarios = draw_scenarios(rounds=10, seed=3, only=None, layouts=None, engine=engine)
    alone = Counter(move[0] for scenario in scenarios for move in scenario.moves if len(move) == 1)
    assert min(alone[kind] for kind in KINDS.keys() - NOT_ON_ENGINE[engine]) >= 10
    assert scenarios == draw_scenarios(rounds=10, seed=3, only=None, layouts=None, engine=engine)


def test_events_are_followed_through_half_lines_and_a_replaced_disk(tmp_path):
    path = tmp_path / "events.jsonl"
    followed = EventFile(path)
    assert followed.new_lines() == []
    path.write_bytes(b"one\ntw")
    assert followed.new_lines() == [b"one\n"]
    path.write_bytes(b"one\ntwo\n")
    assert followed.new_lines() == [b"two\n"]
    path.write_bytes(b"three\nfour\n")
    assert followed.new_lines() == [b"three\n", b"four\n"]


def test_the_checker_imports_nothing_from_meshcut():
    for path in (REPOSITORY / "checker").rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                assert "meshcut" not in ast.unparse(node), path


def test_the_checkers_page_names_every_fault_and_only_checks_that_exist():
    page = REPOSITORY / "docs" / "internals" / "checker.md"
    text = page.read_text()
    assert [kind for kind in KINDS if f"`{kind}`" not in text] == []
    links = re.findall(r"\]\((\.\./[^)#]+)", text)
    assert [link for link in links if not (page.parent / link).exists()] == []


def test_a_history_with_a_line_that_is_not_json_is_a_violation(tmp_path):
    (run_dir := tmp_path / "run").mkdir()
    (run_dir / "events.jsonl").write_bytes(b'\t{"time":1,"event":"step","step":1}\n\0\0\n')
    record_history(Log(tmp_path / "record" / "record.jsonl"), "m0", run_dir)
    violations = judge(Record.read(tmp_path / "record")).violations
    assert [violation.promise for violation in violations].count("history") == 1
