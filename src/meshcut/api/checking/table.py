"""Prints the result of a check as a table."""

import itertools

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from meshcut.api.checking.comparison import Comparison
from meshcut.api.checking.result import CheckResult

WORST_SHOWN = 3
FAILURES_SHOWN = 20


def print_check(result: CheckResult, every_leaf: bool = False) -> None:
    """Prints, for each call, the leaves that failed or else those that came closest, and then the summary."""
    figures = [Column(name, justify="right", no_wrap=True) for name in ("Error", "Allowed")]
    table = Table(
        "",
        Column("Leaf", overflow="fold"),
        Column("Type", overflow="fold"),
        *figures,
        "",
        "",
        box=None,
    )
    for stage, group in itertools.groupby(result.all_comparisons, lambda each: each.stage):
        leaves = sorted(group, key=lambda each: (each.passed, -each.severity))
        failed = sum(not each.passed for each in leaves)
        shown = leaves if every_leaf else leaves[: min(max(failed, WORST_SHOWN), FAILURES_SHOWN)]
        for index, each in enumerate(shown):
            table.add_row("" if index else stage, Text(each.leaf), Text(each.type), *_cells(each))
        if rest := len(leaves) - len(shown):
            table.add_row("", f"and {rest} more" + " that agree" * (failed <= len(shown)), style="dim")
    console = Console(highlight=False)
    console.width = console.width if console.is_terminal else 160
    console.print(table)
    console.print(str(result), markup=False, soft_wrap=True)


def _cells(each: Comparison) -> tuple[str, str, Text, str]:
    is_exact = each.rtol is None and not each.noise
    error = f"{each.error:.2%} differ" if is_exact else f"{each.error:.1e}"
    outcome = Text("ok", "green") if each.passed else Text("FAILED", "bold red")
    remarks = ["of the update"] * (each.quantity == "update") + ["noisy"] * bool(each.noise)
    return error if each.error else "0", "exact" if is_exact else f"{each.allowed:.1e}", outcome, ", ".join(remarks)
