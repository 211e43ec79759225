"""An export has all the files of its tokenizer, whatever they are called."""

import json
from types import SimpleNamespace

import pytest


def files_of(folder):
    pytest.importorskip("torch")
    from meshcut.frontend.torch.exports.preprocessing import Preprocessing

    for name in ("model.safetensors", "config.json", "train.py", "notes.txt"):
        (folder / name).write_text("{}")
    return Preprocessing(None, {}).files(SimpleNamespace(name_or_path=str(folder), config=None), []).files


def test_the_files_that_a_tokenizers_class_reads_and_all_its_templates(tmp_path):
    transformers = pytest.importorskip("transformers")
    (tmp_path / "words").write_text("hello 1\n")
    (tmp_path / "codes").write_text("h e 1\n")
    tokenizer = transformers.PhobertTokenizer(str(tmp_path / "words"), str(tmp_path / "codes"))
    tokenizer.chat_template = {"default": "a", "tool_use": "b"}
    tokenizer.save_pretrained(folder := tmp_path / "model")
    saved = {path.relative_to(folder).as_posix() for path in folder.rglob("*") if path.is_file()}
    assert files_of(folder).keys() == saved >= {"bpe.codes", "additional_chat_templates/tool_use.jinja"}


def test_the_code_of_a_tokenizer_and_its_vocabulary(tmp_path):
    own = {
        "tokenizer_config.json": json.dumps(
            {"tokenizer_class": "Lab", "auto_map": {"AutoTokenizer": ["tokenization_lab.Lab", None]}}
        ),
        "tokenization_lab.py": "from .pieces import split\nVOCAB_FILES_NAMES = {'vocab_file': 'lab.words'}",
        "pieces.py": "",
        "lab.words": "hello",
    }
    for name, text in own.items():
        (tmp_path / name).write_text(text)
    assert files_of(tmp_path).keys() == own.keys()
