"""Defines the command `meshcut tokenize`, which turns text into files for `TokenFiles`."""

import contextlib
import json
import os
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import typer
from rich import progress as bars
from rich.console import Console

from meshcut.cli import options as flags
from meshcut.support.units import describe_bytes

LINE_EVERY_S = 10.0
"""Without a terminal, the progress is a line this often."""


def tokenize(
    files: Annotated[
        list[str], typer.Argument(help="Text, JSON Lines or Parquet: files, folders or patterns, also compressed.")
    ],
    out_dir: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    tokenizer: Annotated[
        str, typer.Option(metavar="NAME", help="A model on the Hugging Face Hub, its folder, or a tokenizer.json.")
    ],
    field: Annotated[str, typer.Option(help="The key or the column that has the text.")] = "text",
    format: Annotated[
        str | None, typer.Option(metavar="jsonl|text", help="By default each file's suffix says.")
    ] = None,
    encoding: Annotated[str, typer.Option(help="The encoding of the files.")] = "utf-8",
    separator: Annotated[
        str | None, typer.Option(metavar="TOKEN", help="It follows each document. By default the end-of-text token.")
    ] = None,
    processes: Annotated[int | None, typer.Option(min=1, help="By default one for each core.")] = None,
    as_json: flags.JsonOption = False,
) -> None:
    """Turn text into files of tokens, for meshcut.data.TokenFiles."""
    from meshcut.api import tokenizing

    flags.exit_by_exception_on_signals()
    os.environ.setdefault("TRANSFORMERS_VERBOSITY", "error")  # Its notes are about models, and none is loaded.
    with _progress() as progress:
        done = tokenizing.tokenize(
            files,
            out_dir,
            tokenizer,
            field=field,
            format=format,
            encoding=encoding,
            separator=separator,
            processes=processes,
            progress=progress,
        )
    summary = f"Wrote {done.tokens:,} tokens of {done.documents:,} documents to {out_dir}, as {done.dtype}."
    print(json.dumps(done._asdict()) if as_json else f'{summary} Read them with TokenFiles("{out_dir}", ...).')


@contextlib.contextmanager
def _progress() -> Iterator[Callable[[int, int], None]]:
    """Yields a function that shows how much has been read. It starts no thread, since a fork follows."""
    console, shown_at = Console(stderr=True), time.monotonic()
    columns = bars.BarColumn(), bars.DownloadColumn(), bars.TransferSpeedColumn(), bars.TimeRemainingColumn()
    bar = bars.Progress("Tokenising", *columns, console=console, auto_refresh=False, transient=True)
    task = bar.add_task("", total=None)

    def show(done_bytes: int, total_bytes: int) -> None:
        nonlocal shown_at
        if time.monotonic() - shown_at < (0.1 if console.is_terminal else LINE_EVERY_S):
            return
        shown_at = time.monotonic()
        if console.is_terminal:
            bar.update(task, completed=done_bytes, total=total_bytes, refresh=True)
        else:
            print(f"Read {describe_bytes(done_bytes)} of {describe_bytes(total_bytes)}.", file=sys.stderr, flush=True)

    with bar if console.is_terminal else contextlib.nullcontext():
        yield show
