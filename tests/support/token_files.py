"""Writes files of tokens in other tools' formats."""

import gzip
import struct
from pathlib import Path

import numpy as np


def write_llmc(path, tokens):
    header = np.zeros(256, "<i4")
    header[:3] = *{2: (20240520, 1), 4: (20240801, 7)}[tokens.itemsize], len(tokens)
    Path(path).write_bytes(header.tobytes() + tokens.tobytes())


def write_megatron(prefix, tokens, documents=7, as_fairseq=False):
    lengths = np.array([len(part) for part in np.array_split(tokens, documents)], "<i4")
    offsets = ((np.cumsum(lengths) - lengths) * tokens.itemsize).astype("<i8")
    header = b"MMIDIDX\0\0" + struct.pack("<QBQ", 1, {"uint16": 8, "int32": 4}[tokens.dtype.name], documents)
    tables = lengths.tobytes() + offsets.tobytes()
    if not as_fairseq:
        tables = struct.pack("<Q", documents + 1) + tables + np.arange(documents + 1, dtype="<i8").tobytes()
    Path(f"{prefix}.idx").write_bytes(header + tables)
    tokens.tofile(f"{prefix}.bin")


def write_dolma(prefix, tokens):
    tokens.tofile(f"{prefix}.npy")
    rows = f'0,10,a,s3://b/c.gz,1\r\n10,{len(tokens)},"an id, with\n2,3 lines",s3://b/c.gz,2\r\n'
    Path(f"{prefix}.csv.gz").write_bytes(gzip.compress(rows.encode()))
