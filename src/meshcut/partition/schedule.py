"""Reorders and groups a program's collectives."""

from meshcut.layout import Links
from meshcut.partition.program import Program


def schedule(program: Program, links: Links) -> None:
    pass
