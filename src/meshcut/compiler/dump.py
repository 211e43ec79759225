"""Writes out each stage of a compilation as text, for people who work on the compiler or debug a plan."""

from pathlib import Path

from meshcut.compiler.compiled import Compiled
from meshcut.ir.printer import print_region
from meshcut.passes import AddReshardPoints, graph_after_each
from meshcut.spmd.printer import print_program
from meshcut.storage.permissions import make_own_directory


def dump_stages(compiled: Compiled, folder: Path) -> None:
    """Writes one file for each function and stage, such as step.0-Simplify.txt and step.2-program.txt."""
    make_own_directory(folder)
    for name, planned in compiled.functions.items():
        graphs = graph_after_each(planned.function.graph, [*planned.rewrites, AddReshardPoints()])
        stages = [
            ("Simplify", print_region(planned.function.graph)),
            *((each.name, print_region(graph)) for each, graph in graphs),
            ("program", print_program(planned.program, planned.target)),
        ]
        for number, (stage, text) in enumerate(stages):
            (folder / f"{name}.{number}-{stage}.txt").write_text(text + "\n")
