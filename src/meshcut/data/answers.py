"""Parses `--place`, with which the user says where a source that has changed goes on."""

from collections.abc import Iterable, Mapping

from meshcut.errors import BadInput


def parse_answers(given: Iterable[str] | Mapping[str, str | int]) -> dict[str, str]:
    """Returns the answers of `--place NAME=keep|start|N`, by name."""
    texts = [f"{name}={answer}" for name, answer in given.items()] if isinstance(given, Mapping) else given
    answers: dict[str, str] = {}
    for text in [texts] if isinstance(texts, str) else texts:
        name, _, answer = text.rpartition("=")
        if not name or not (
            answer in ("keep", "start") or (answer.isascii() and answer.isdigit() and len(answer) < 19)
        ):
            raise BadInput(f"--place {text} is not NAME=keep, NAME=start, or NAME=N with the number of an example.")
        if answers.setdefault(name, answer) != answer:
            raise BadInput(f'--place has two answers for "{name}". Give one.')
    return answers
