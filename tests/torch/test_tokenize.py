"""`meshcut tokenize` gives the tokenizer's own tokens, however the text was saved, or writes nothing."""

import bz2
import gzip
import json
import lzma
import os
import signal
import subprocess
import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import psutil
import pytest

import meshcut
from meshcut import BadInput
from meshcut.data import TokenFiles
from tests.runtime.commands import eventually, is_gone

DOCUMENTS = [*(text[:1500] for text in list(topics.values())[:12]), "Grüße, 世界 🌍\u2028 and\n\n  a line"]
JSONL = "".join(json.dumps({"id": n, "text": text}, ensure_ascii=False) + "\n" for n, text in enumerate(DOCUMENTS))


@pytest.fixture(scope="module")
def tokenizers_at(tmp_path_factory):
    """Trains one like GPT-2's, and one like Llama 2's, which marks the start of a text and puts a space there."""
    from tokenizers import Tokenizer, models, pre_tokenizers, processors, trainers
    from transformers import PreTrainedTokenizerFast

    folder = tmp_path_factory.mktemp("tokenizers")
    splitters = {"bytes": pre_tokenizers.ByteLevel(False), "spaces": pre_tokenizers.Metaspace(prepend_scheme="first")}
    for name, splitter in splitters.items():
        tokenizer = Tokenizer(models.BPE())
        tokenizer.pre_tokenizer = splitter
        tokenizer.train_from_iterator(DOCUMENTS, trainers.BpeTrainer(vocab_size=400, special_tokens=["<s>", "</s>"]))
        if name == "spaces":
            tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
        tokenizer.enable_truncation(16)
        PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="</s>").save_pretrained(folder / name)
    return folder


@pytest.fixture
def tokenizer(tokenizers_at, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("meshcut.data.tokens.documents.CHUNK_CHARACTERS", 1000)
    return tokenizers_at / "bytes"


def expected(tokenizer, documents):
    from transformers import AutoTokenizer

    return [token for ids in AutoTokenizer.from_pretrained(tokenizer)(documents)["input_ids"] for token in (*ids, 1)]


def tokens_of(files, tokenizer, processes=2, **options):
    meshcut.tokenize(files, "out", tokenizer, processes=processes, **options)
    return np.concatenate([np.load(file) for file in sorted(Path("out").iterdir())]).tolist()


def zstd(data):
    import zstandard

    return zstandard.compress(data[:999]) + zstandard.compress(data[999:])


COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress, "zst": zstd}
SAVED = {
    "a.jsonl": JSONL.encode(),
    "windows.jsonl": JSONL.replace("\n", "\r\n").encode("utf-8-sig"),
    "blank lines.NDJSON": ("\n" + JSONL.replace("\n", '\n \n{"text": ""}\n').rstrip()).encode(),
    **{f"a.json.{suffix}": compress(JSONL.encode()) for suffix, compress in COMPRESSORS.items()},
}


@pytest.mark.parametrize("name", SAVED)
def test_json_lines_give_the_same_tokens_however_they_were_saved(tokenizer, name):
    Path(name).write_bytes(SAVED[name])
    assert tokens_of(name, tokenizer) == expected(tokenizer, DOCUMENTS)


def write_parquet(path, options=None, **columns):
    import pyarrow.parquet

    pyarrow.parquet.write_table(pyarrow.table(columns), path, **options or {})


@pytest.mark.parametrize("options", [{}, {"row_group_size": 3, "compression": "zstd", "use_dictionary": False}])
def test_parquet_gives_the_tokens_of_its_column_whatever_its_name(tokenizer, options):
    write_parquet("part-0", options, id=range(14), text=[*DOCUMENTS, ""])
    write_parquet("part-1.parquet", options, text=DOCUMENTS[:0])
    write_parquet("part-2.parquet", options, text=DOCUMENTS * 6)
    assert tokens_of("part-*", tokenizer) == expected(tokenizer, DOCUMENTS * 7)


@pytest.mark.parametrize(
    ("columns", "cause"),
    [
        ({"content": ["x"]}, 'no "text" among content'),
        ({"text": ["x", None]}, '"text" is null in row 2'),
        ({"text": [[1, 2]]}, r'"text" is \[1, 2\] in row 1'),
    ],
)
def test_a_parquet_file_without_texts_is_refused(tokenizer, columns, cause):
    write_parquet("a.parquet", **columns)
    with pytest.raises(BadInput, match=cause):
        tokens_of("a.parquet", tokenizer)
    assert os.listdir() == ["a.parquet"]


@pytest.mark.parametrize("kind", ["bytes", "spaces"])
def test_a_long_text_is_tokenised_in_parts_as_it_would_be_whole(tokenizer, kind):
    Path("a.txt").write_text(text := "\n".join(DOCUMENTS), newline="\r\n")
    Path("b.txt").touch()
    Path("c.md").write_text("The end.")
    assert tokens_of(".", tokenizer.with_name(kind)) == expected(tokenizer.with_name(kind), [text, "The end."])


@pytest.mark.parametrize("processes", [1, 3])
def test_the_files_are_the_same_for_any_number_of_processes_and_are_read_in_order(tokenizer, monkeypatch, processes):
    monkeypatch.setattr("meshcut.data.tokens.encoding.FILE_TOKENS", 1001)
    Path("a.jsonl").write_text(JSONL.replace('"text"', '"body"'), "utf-16")
    wanted = expected(tokenizer, DOCUMENTS)
    assert tokens_of("*.jsonl", tokenizer, processes, field="body", encoding="utf-16") == wanted
    batch = TokenFiles("out", 2, 1000, seed=None)(0)
    assert np.asarray(batch["inputs"]).tolist() == [wanted[:1000], wanted[1001:2001]]


BAD = [
    ("a.jsonl", JSONL.encode()[:-9], r"a\.jsonl:13: this is not JSON"),
    ("a.jsonl", JSONL.encode() + b'{"content": "x"}', r'a\.jsonl:14: there is no "text" among content'),
    ("a.jsonl", b'{"text": null}', '"text" is null'),
    ("a.jsonl", b'{"text": "\\ud83d"}', "surrogate"),
    ("a.json", json.dumps([{"text": "x"}]).encode(), "this is a JSON array"),
    ("a.jsonl", JSONL.encode("utf-16"), "--encoding"),
    ("a.txt", "text".encode("utf-16-le"), "--encoding"),
    ("a.txt", JSONL.encode(), "--format jsonl"),
    ("a.csv", b"id,text\n1,x\n", "it is a table"),
    ("a.parquet", b"PAR1\x15\x04", "whole"),
    ("a.parquet.gz", gzip.compress(b"PAR1\x15\x04"), "Parquet as a plain file"),
    ("a.jsonl", b"version https://git-lfs.github.com/spec/v1\n", "LFS pointer"),
    ("a.jsonl", b"\n", "no text"),
    *((f"a.txt.{suffix}", compress(DOCUMENTS[0].encode())[:-20], "whole") for suffix, compress in COMPRESSORS.items()),
]


@pytest.mark.parametrize(("name", "content", "cause"), BAD, ids=[f"{name} {cause}" for name, _, cause in BAD])
def test_bad_input_is_refused_with_its_cause_and_leaves_nothing(tokenizer, name, content, cause):
    Path(name).write_bytes(content)
    with pytest.raises(BadInput, match=cause):
        tokens_of(name, tokenizer)
    assert os.listdir() == [name]


def test_a_bare_tokenizer_file_needs_its_separator_and_no_folder_is_replaced(tokenizer):
    Path("a.jsonl").write_text(JSONL)
    with pytest.raises(BadInput, match="--separator"):
        tokens_of("a.jsonl", tokenizer / "tokenizer.json")
    assert tokens_of("a.jsonl", tokenizer / "tokenizer.json", separator="</s>") == expected(tokenizer, DOCUMENTS)
    with pytest.raises(BadInput, match="out is in use"):
        tokens_of("a.jsonl", tokenizer)


@pytest.mark.processes
def test_a_killed_command_leaves_nothing_that_reads_as_tokens_and_the_next_one_cleans_up(tokenizer):
    Path("a.jsonl").write_text(JSONL * 200)
    os.mkfifo("b.jsonl")  # The command waits for it.
    command = [sys.executable, "-m", "meshcut.cli", "tokenize", "*.jsonl", "out", f"--tokenizer={tokenizer}", "--json"]
    with psutil.Popen([*command, "--processes=2"]) as killed:
        (draft,) = eventually(lambda: [file for file in Path().glob(".out*/*/*.npy") if file.stat().st_size > 10_000])
        children = killed.children()
        killed.send_signal(signal.SIGKILL)
    eventually(lambda: all(map(is_gone, children)), 10)
    assert not os.path.exists("out")
    with pytest.raises(BadInput, match="cut off"):
        TokenFiles(draft, 1, 4)
    os.unlink("b.jsonl")
    figures = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    assert (figures["documents"], figures["tokens"]) == (
        200 * len(DOCUMENTS),
        200 * len(expected(tokenizer, DOCUMENTS)),
    )
    assert sorted(os.listdir()) == ["a.jsonl", "out"]
