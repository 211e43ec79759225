"""Converts what earlier releases stored to today's format. All that is known of earlier formats is here.

Entries are written once, so the conversion happens as they are read, and one log may hold entries of several formats.
Nothing on disk changes, and shard files need no conversion. Each function here edits a record as plain dictionaries and
lists, before it is checked against today's types.

To change the format, raise `entries.FORMAT`, add the steps from the last one to the two tables, and add a run that the
last release wrote to tests/runtime/old_runs.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

Record = dict[str, Any]
Steps = Mapping[int, Sequence[Callable[[Record], None]]]
"""For each earlier format, the edits that bring a record to the next one."""

SHARED_DESCRIPTION, LAST_FORMAT_WITH_SHARED_DESCRIPTION = "model.msgpack", 2
"""Up to that format, a run had this one description of its model, and every command replaced it."""

STOP_NOTE = ("length", 999_999_999)
"""A note of the log's extent that this release leaves beside the shards, and itself ignores.

The release of format 1 takes entries of a later format for damaged ones. With `--from-step` it would look past them,
and delete their commits. It looks past only 10,000 entries, so a log that seems to have lost a billion stops it.
"""


def _describe_the_command(run: Record) -> None:
    """The earliest runs did not record how they were started. They may have been told to keep every commit."""
    run["invocation"] = run.get("invocation") or {"policy": {"keep": None}, "settings": {}, "code_hash": ""}
    run["plan_flags"] = run.get("plan_flags") or {}


def _type_the_data(entry: Record) -> None:
    """Commits held pairs of a phrase and a hash, such as [["batch", 'the leaf "x"'], 17]. The hashes are the same."""
    if (commit := entry["body"])["type"] != "commit":
        return
    by_kind: dict[str, dict[str, int]] = {}
    for (kind, phrase), value in commit.pop("data", ()):
        name = "*" if phrase.startswith("one of the ") else phrase.removeprefix('the leaf "').removesuffix('"')
        by_kind.setdefault(kind, {})[name] = value
    for first, chained in by_kind.get("history", {}).items():
        commit["data"] = {
            "chain": {"first": int(first), "last": commit["step"], "hash": chained},
            "last_batch": by_kind.get("batch", {}),
            "corpus": by_kind.get("corpus", {}).get("the corpus"),
            "first_batch": by_kind.get("first_batch", {}),
            "first_row": by_kind.get("first_row", {}),
        }


def _forget_the_hash_of_phrases(run: Record) -> None:
    """The hash of the first batch covered those phrases. It only tells commands apart, and commits have their own."""
    run["invocation"]["data_hash"] = ""


def _list_the_sources_of_weights(run: Record) -> None:
    """A run had one source of weights, as the text "PATH" or "PREFIX=PATH" with an absolute path, in two places."""
    invocation = run["invocation"]
    if text := invocation["policy"].pop("init_from", None):
        prefix, _, path = ("", "", text) if text.startswith("/") else text.partition("=")
        weights = invocation.get("weights") or {"arrays": {}, "stamps": {}}
        invocation["weights"] = weights | {"sources": [{"path": path, "prefix": prefix}]}


def _name_the_failure_domains(entry: Record) -> None:
    """A placement named the machines that it took to share a disk. That says where the copies of its time were put."""
    if entry["body"]["type"] == "placement":
        for machine in entry["body"]["machines"]:
            machine["domain"] = machine.pop("shares_disk_with", machine["name"])


def _name_the_description(run: Record) -> None:
    """A record did not say which description of the model was its own."""
    run["invocation"]["model"] = SHARED_DESCRIPTION


def _type_the_arguments(run: Record) -> None:
    """A record held arguments as the caller gave them, such as a cap of 32e9, although no reader took those."""
    invocation, counts = (
        run["invocation"],
        ("commit_every", "keep", "keep_every", "eval_every", "min_workers", "copies"),
    )
    invocation["settings"] = {name: str(value) for name, value in invocation["settings"].items()}
    flags = run.get("plan_flags") or {}
    for record, names in (invocation, ["cap_bytes"]), (invocation["policy"], counts), (flags, list(flags)):
        record |= {name: int(record[name]) for name in names if isinstance(record.get(name), float)}


_ENTRY_STEPS: Steps = {
    1: [
        _type_the_data,
        _name_the_failure_domains,
    ],
    2: [],
    3: [],
    4: [],  # It had no `Roster`. A reader takes the machines of the last placement for one.
}

_RUN_STEPS: Steps = {
    1: [
        _describe_the_command,
        _forget_the_hash_of_phrases,
        _list_the_sources_of_weights,
    ],
    2: [
        _name_the_description,
        _type_the_arguments,
    ],
    3: [],
    4: [],
}


def entry(stored: Record, stored_format: int) -> Record:
    """Returns a log entry in today's format. `stored["body"]["type"]` says what kind it is."""
    return _apply(_ENTRY_STEPS, stored, stored_format)


def run(stored: Record, stored_format: int) -> Record:
    """Returns the record of a run in today's format, given the format of the entries that hold it."""
    return _apply(_RUN_STEPS, stored, stored_format)


def _apply(steps: Steps, record: Record, stored_format: int) -> Record:
    """Raises ValueError if the record is not one that its format allows."""
    try:
        for each_format in range(stored_format, max(steps) + 1):
            for edit in steps[each_format]:
                edit(record)
    except (LookupError, TypeError, AttributeError, OverflowError) as error:
        raise ValueError(f"it is not a record of format {stored_format}") from error
    return record
