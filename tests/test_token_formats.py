"""`TokenFiles` reads other tools' files by their headers and indexes, and refuses what it would misread."""

import bz2
import gzip
import lzma
import os
import pickle
import struct
from pathlib import Path

import numpy as np
import pytest

from meshcut.data import TokenFiles
from meshcut.errors import BadInput
from tests.support.token_files import write_dolma, write_llmc, write_megatron

NARROW = np.random.default_rng(0).integers(0, 50257, 500).astype("<u2")
WIDE = np.random.default_rng(1).integers(0, 128256, 500).astype("<i4")
TEXT = "Über allen Gipfeln ist Ruh, in allen Wipfeln spürest du kaum einen Hauch.\n" * 4


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def sequences(files, **options):
    source = TokenFiles(files, 1, 16, seed=None, **options)
    batches = [source(step) for step in range(source.sequences)]
    return [[*batch["inputs"][0], batch["targets"][0, -1]] for batch in batches]


def cut(*streams):
    return [list(tokens[start : start + 17]) for tokens in streams for start in range(0, len(tokens) - 16, 16)]


@pytest.mark.parametrize("tokens", [NARROW, WIDE], ids=["narrow", "wide"])
@pytest.mark.parametrize("name", ["web", "web.bin", "web.idx", "web*", ".", ["web.idx", "web.bin"], [Path("web")]])
@pytest.mark.parametrize("as_fairseq", [False, True])
def test_megatrons_files_are_read_by_their_index_however_they_are_named(tokens, name, as_fairseq):
    write_megatron("web", tokens, as_fairseq=as_fairseq)
    assert sequences(name) == cut(tokens)


@pytest.mark.parametrize("tokens", [NARROW, WIDE], ids=["narrow", "wide"])
@pytest.mark.parametrize("write", [write_llmc, write_dolma, np.save])
def test_a_header_or_an_index_gives_the_dtype(tokens, write):
    write("part", tokens)
    assert sequences("part*") == sequences("part*", dtype=tokens.dtype) == cut(tokens)
    with pytest.raises(BadInput, match=r"dtype is uint8, but part.* holds"):
        sequences("part*", dtype=np.uint8)


@pytest.mark.parametrize("name", ["train.bin", "part.npy"])
@pytest.mark.parametrize("tokens", [NARROW, WIDE, np.where(WIDE % 9, WIDE, -100)], ids=["narrow", "wide", "signed"])
def test_a_raw_file_needs_its_dtype(name, tokens):
    tokens.tofile(name)
    assert sequences(name, dtype=tokens.dtype) == cut(tokens)
    with pytest.raises(BadInput, match="give their `dtype`"):
        sequences(name)


def test_dtype_is_for_the_raw_files_of_a_mixed_corpus():
    np.save("a.npy", WIDE)
    NARROW.tofile("b.bin")
    assert sequences(["*.npy", "*.bin"], dtype=np.uint16) == cut(WIDE, NARROW)


INDEX = [(start, 50) for start in range(0, 1000, 50)]


@pytest.mark.parametrize("tokens", [NARROW, WIDE], ids=["narrow", "wide"])
@pytest.mark.parametrize("protocol", [3, 5])
def test_only_the_tokens_of_modalities_files_are_read(tokens, protocol):
    packed = struct.pack("<QI", tokens.nbytes, tokens.itemsize) + tokens.tobytes() + pickle.dumps(INDEX, protocol)
    Path("train.pbin").write_bytes(packed)
    assert sequences("train.pbin") == cut(tokens)
    Path("train.pbin").write_bytes(packed[:500])
    with pytest.raises(BadInput, match="cut off"):
        sequences("train.pbin", dtype=tokens.dtype)


FRAMES = {
    "count": (struct.pack("<Q", len(NARROW)), b""),
    "bytes and more": (struct.pack("<QQ", NARROW.nbytes, 7), b""),
    "big-endian, with an index": (struct.pack(">Q", NARROW.nbytes), pickle.dumps(INDEX, 2)),
    "index": (b"", pickle.dumps(INDEX, 4)),
    "long index": (b"", pickle.dumps([(start, 1) for start in range(99_999)], 4)),
}


@pytest.mark.parametrize("name", FRAMES)
def test_a_raw_file_with_an_unknown_header_or_index_is_refused(name):
    header, index = FRAMES[name]
    odd = b"\0" * (len(index) % 2) if not header else b""  # A file of an odd size is refused in any case.
    Path("train.bin").write_bytes(header + NARROW.tobytes() + odd + index)
    with pytest.raises(BadInput, match=r"header that gives its length|ends with a pickle"):
        sequences("train.bin", dtype=np.uint16 if len(index) % 2 == len(odd) else np.uint8)


def write_raw(path, array):
    array.tofile(path)


@pytest.mark.parametrize(
    ("write", "name", "write_other", "other"),
    [
        (write_raw, "000.ds", write_raw, "000.ds.index"),
        (write_raw, "000.ds", write_raw, "000.ds.loss"),
        (write_raw, "train.bin", write_raw, "train_offsets.bin"),
        (np.save, "tokens.npy", np.save, "starts.npy"),
        (write_megatron, "web", np.save, "web_train_1234s_shuffle.npy"),
    ],
)
def test_a_file_beside_the_tokens_is_not_taken_for_more_of_them(write, name, write_other, other):
    write(name, NARROW)
    write_other(other, np.arange(100, dtype="<i8"))
    with pytest.raises(BadInput, match=f"more than one kind.*{other}"):
        sequences(".", dtype=np.uint16)
    assert sequences(name, dtype=np.uint16) == cut(NARROW)


@pytest.mark.parametrize("kind", ["starts", "documents", "positions", "keep", "order", "counts"])
def test_a_file_is_told_from_the_tokens_by_its_numbers_if_its_name_and_format_do_not_tell(kind):
    draws = np.random.default_rng(0)
    counts = draws.integers(20, 80, 200)
    for name in ("books", "web"):
        np.save(name, draws.zipf(1.3, counts.sum()) % 50_000)
    assert sequences("*.npy") == sequences(["books.npy", "web.npy"])
    others = {
        "starts": np.cumsum(counts),
        "documents": np.repeat(np.arange(200), counts),
        "positions": np.concatenate(list(map(np.arange, counts))),
        "keep": draws.integers(0, 2, counts.sum()),
        "order": draws.permutation(5000),
        "counts": counts,
    }
    np.save(kind, others[kind])
    with pytest.raises(BadInput, match=f"{kind}.npy looks like"):
        sequences("*.npy")


def test_shards_may_be_numbered_in_their_suffix_and_lie_beside_an_empty_mark():
    NARROW[:50].tofile("train.000")
    NARROW[50:].tofile("train.001")
    Path("_SUCCESS").touch()
    assert sequences(".", dtype=np.uint16) == cut(NARROW[:50], NARROW[50:])


def test_text_is_the_tokens_of_a_model_of_bytes():
    Path("enwik8").write_text(TEXT)
    assert sequences("enwik8", dtype=np.uint8) == cut(TEXT.encode())


@pytest.mark.parametrize("order", ["C", "F"])
def test_each_row_of_a_packed_array_is_a_sequence(order):
    np.save("packed.npy", rows := np.asarray(WIDE[:170].reshape(10, 17), ">i8", order))
    assert sequences("packed.npy") == rows.tolist()


@pytest.mark.parametrize("shape", [(1, -1), (-1, 1)])
def test_a_single_row_or_column_is_a_stream(shape):
    np.save("stream.npy", NARROW.reshape(shape))
    assert sequences("stream.npy") == cut(NARROW)


@pytest.mark.parametrize("pattern", ["corpus/**/*.bin", "corpus/**"])
def test_a_recursive_pattern_finds_every_depth_and_passes_over_empty_files(pattern):
    os.makedirs("corpus/web/2024")
    shards = {"a": NARROW[:100], "b": NARROW[:0], "web/2024/c": NARROW[100:200], "web/d": NARROW[200:]}
    for name, tokens in shards.items():
        tokens.tofile(f"corpus/{name}.bin")
    assert sequences(pattern, dtype=np.uint16) == cut(*shards.values())
    with pytest.raises(BadInput, match="matches the folder corpus/web"):
        sequences("corpus/*")


def test_a_list_keeps_its_order_and_its_repeats_and_each_entry_must_match():
    NARROW[:50].tofile("a[1].bin")
    NARROW[50:].tofile("b.bin")
    assert sequences(["b.bin", "a[1].bin", "b*"], dtype=np.uint16) == cut(NARROW[50:], NARROW[:50], NARROW[50:])
    with pytest.raises(BadInput, match=r"No file matches c\.bin"):
        sequences(["b.bin", "c.bin"])


def test_the_corpus_has_the_hash_that_earlier_runs_recorded():
    write_megatron("a", np.arange(100, dtype=np.uint16))
    np.save("b.npy", np.arange(50))
    assert (
        TokenFiles(["a.bin", "b.npy"], 2, 4).hash_corpus()
        == TokenFiles(sorted(os.listdir()), 2, 4).hash_corpus()
        == 17829362525404087503
    )


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (gzip.compress(NARROW.tobytes()), "gzip"),
        (bz2.compress(NARROW.tobytes()), "bzip2"),
        (lzma.compress(NARROW.tobytes()), "xz"),
        (pickle.dumps({"vocab_size": 65}), "pickle"),
        (b"version https://git-lfs.github.com/spec/v1\noid sha256:4d7a\nsize 12345\n", "LFS pointer"),
        *((TEXT.encode(encoding), "it is text") for encoding in ("utf-8", "utf-8-sig", "utf-16", "cp1252")),
        (b"done at 12:00\n", "it is text"),
        (NARROW.tobytes()[:-1], "no whole number of uint16"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_file_of_something_else_is_refused_with_the_cause(content, cause):
    Path("train.bin").write_bytes(content)
    with pytest.raises(BadInput, match=cause):
        sequences("train.bin", dtype=np.uint16)


@pytest.mark.parametrize("write", [write_llmc, write_megatron, write_dolma, np.save])
@pytest.mark.parametrize("change", [-400, -4, 4])
def test_a_file_that_is_not_as_long_as_it_says_is_refused(write, change):
    write("part", WIDE)
    (path,) = [name for name in os.listdir() if not name.endswith((".idx", ".gz"))]
    os.truncate(path, os.path.getsize(path) + change)
    with pytest.raises(BadInput, match=r"cut off|too long|bytes follow|cannot take"):
        sequences(path)


@pytest.mark.parametrize(("write", "index"), [(write_megatron, "part.idx"), (write_dolma, "part.csv.gz")])
@pytest.mark.parametrize("kept", [20, 50])
def test_an_index_that_is_cut_off_is_refused(write, index, kept):
    write("part", WIDE)
    os.truncate(index, kept)
    with pytest.raises(BadInput, match=index):
        sequences("part*")


@pytest.mark.parametrize(
    ("array", "cause"),
    [(WIDE.reshape(25, 20), "rows of 20 tokens"), (WIDE.reshape(5, 5, 20), "shape is"), (WIDE / 2, "float64")],
    ids=["rows", "rank", "floats"],
)
def test_an_array_that_is_not_sequences_of_the_length_is_refused(array, cause):
    np.save("tokens.npy", array)
    with pytest.raises(BadInput, match=cause):
        sequences("tokens.npy")


def test_rows_that_are_padded_on_the_left_are_not_taken_for_a_mask(tmp_path):
    rows = np.random.default_rng(0).integers(1, 50_000, (8, 2049), np.int32)
    np.save(tmp_path / "wiki.npy", rows)
    np.save(tmp_path / "chat.npy", padded := np.where(np.arange(2049) < 1700, 0, rows))
    np.testing.assert_array_equal(TokenFiles(tmp_path, 8, 2048, seed=None)(0)["inputs"][:], padded[:, :-1])
