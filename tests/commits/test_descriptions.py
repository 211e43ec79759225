"""A folder is never exported without weights that the run has, on the word of a description that cannot tell."""

import json
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from meshcut import commits
from meshcut.commits import descriptions
from meshcut.commits.records import InitialArray
from meshcut.errors import BadInput
from meshcut.job.frontend import Frontend
from meshcut.job.saved_leaves import ORIGINS, UNPROVED
from meshcut.job.weights import Weights
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.describing import describe_model
from meshcut.weights.old_adapters import find_change_of_base
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import run_of, small_schema
from tests.support.needs import needs_etcd
from tests.weights.test_replacing_exports import ADAPTER, MODEL

SCHEMA = small_schema()


def record(model, weights_from=None):
    arrays = {"frozen": InitialArray(f"{weights_from}/model.safetensors", 0, (), "float32", "")}
    weights = weights_from and commits.InitialWeights((Weights(str(weights_from)),), arrays, {})
    return replace(run_of(SCHEMA), invocation=commits.Invocation({}, {}, "", weights=weights, model=model))


def taken_for_changed(run, storage, parent_dir=None):
    """Returns the leaves that a job which describes itself as ADAPTER is told to include."""
    told = []
    job = mock.Mock(frontend=Frontend(model_folder=lambda: told.append(set(ORIGINS.get())) or ADAPTER))
    borrowed = parent_dir and mock.Mock(run_dir=parent_dir)
    describe_model(job, None, Beginning(mock.Mock(schema=SCHEMA), run, None, borrowed), storage)
    return told[-1]


def test_without_the_earlier_description_any_leaf_may_have_been_trained(tmp_path):
    storage = commits.storage_of(tmp_path)
    assert taken_for_changed(record(descriptions.name_of(MODEL)), storage) == SCHEMA.by_name.keys()
    assert not taken_for_changed(record(descriptions.name_of(ADAPTER)), storage)


@needs_etcd
@pytest.mark.processes
def test_a_fork_finds_the_description_of_a_parent_on_local_disks(tmp_path):
    with TrialCluster(tmp_path, size=1) as cluster:
        (parent := commits.storage_of(tmp_path / "parent", cluster.settings(0))).remember()
        descriptions.keep(parent, MODEL)
        run, fork = record(descriptions.name_of(MODEL)), commits.storage_of(tmp_path / "fork")
        assert taken_for_changed(run, fork, tmp_path / "parent") == MODEL.leaves


def test_a_released_runs_adapter_is_not_exported_onto_a_base_that_it_was_not_trained_on(tmp_path):
    (published := tmp_path / "published").mkdir()
    config = json.dumps({"base_model_name_or_path": str(published)}).encode()
    folder, storage = replace(ADAPTER, files={"adapter_config.json": config}), commits.storage_of(tmp_path)
    storage.write_file("model.msgpack", msgspec.msgpack.encode(folder))
    log, tuned = mock.Mock(run=None, last_runs_until=lambda _: []), record("model.msgpack", tmp_path / "tuned")
    assert descriptions.describe_commit(storage, log, record("model.msgpack", published), 2) == folder
    with pytest.raises(BadInput, match="--fork-from"):
        descriptions.describe_commit(storage, log, tuned, 2)
    assert "frozen" in taken_for_changed(tuned, storage)


def test_no_base_is_left_out_on_the_word_of_a_released_runs_description(tmp_path):
    (storage := commits.storage_of(tmp_path)).write_file("model.msgpack", msgspec.msgpack.encode(ADAPTER))
    told = []
    job = mock.Mock(frontend=Frontend(model_folder=lambda: told.append(set(UNPROVED.get()())) or ADAPTER))
    describe_model(job, None, Beginning(mock.Mock(schema=SCHEMA), record("model.msgpack")), storage)
    assert told[-1] == SCHEMA.by_name.keys()


def test_a_released_runs_base_with_no_checksums_is_refused():
    assert "no file" in find_change_of_base(mock.Mock(), record("model.msgpack"), ADAPTER)
    named = replace(ADAPTER, files={"adapter_config.json": b'{"base_model_name_or_path": "in-a-bin-file"}'})
    reader = mock.Mock(schema=SCHEMA)
    assert "no checksum shows that params/b" in find_change_of_base(reader, record("model.msgpack"), named)


def described(tmp_path, own, later, is_on_other_base=False, **changes):
    """Returns what a commit that was described as `own` is exported with, after a command that gave `later`."""
    storage = commits.storage_of(tmp_path)
    descriptions.keep(storage, later)
    if not changes:
        descriptions.keep(storage, own)
    run, latest = record(descriptions.name_of(own)), record(descriptions.name_of(later))
    log = mock.Mock(run=replace(latest, **changes))
    return descriptions.describe_commit(storage, log, run, 2, is_on_other_base=lambda _: is_on_other_base)


def with_files(folder, is_checked=True, **files):
    return replace(folder, files={name.replace("_", "."): data for name, data in files.items()}, is_checked=is_checked)


@pytest.mark.parametrize("is_checked", [False, True])
def test_a_later_command_lends_its_weights_and_its_proof_but_never_its_files(tmp_path, is_checked):
    own = with_files(ADAPTER, is_checked, config_json=b'{"eos": 2, "transformers_version": "4"}')
    same = with_files(MODEL, config_json=b'{"eos": 2, "transformers_version": "5"}', template_jinja=b"later")
    assert described(tmp_path, own, same, True) == replace(same, files={"config.json": same.files["config.json"]})
    assert described(tmp_path, own, with_files(MODEL, config_json=b'{"eos": 7}'), True) == own
    assert (described(tmp_path, own, same) == own) == is_checked


def test_only_the_same_job_stands_in_for_a_description_that_is_lost(tmp_path):
    with pytest.raises(BadInput, match="--fork-from"):
        described(tmp_path, ADAPTER, MODEL, versions={})
    assert described(tmp_path, ADAPTER, MODEL, versions={"meshcut": "later"}) == MODEL
