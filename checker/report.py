"""A verdict as text. The tables are Markdown, to be pasted into the journal."""

from statistics import median

from checker.judge import Verdict

MOST_SHOWN = 12


def violations(verdict: Verdict) -> str:
    lines = [f"VIOLATION {v.promise} at {v.time:.2f}: {v.detail}" for v in verdict.violations[:MOST_SHOWN]]
    if len(verdict.violations) > MOST_SHOWN:
        lines.append(f"... and {len(verdict.violations) - MOST_SHOWN} more")
    return "\n".join(lines)


def summary(verdict: Verdict) -> str:
    lines = ["| fault | injected | aborts timed | median s | worst s |", "|---|---|---|---|---|"]
    for kind, count in sorted(verdict.faults.items()):
        times = verdict.abort_s.get(kind)
        timing = f"{len(times)} | {median(times):.2f} | {max(times):.2f}" if times else " | | "
        lines.append(f"| {kind} | {count} | {timing} |")
    lines += ["", "| promise | checks | violations |", "|---|---|---|"]
    for promise, count in sorted(verdict.checked.items()):
        lines.append(f"| {promise} | {count} | {sum(v.promise == promise for v in verdict.violations)} |")
    lines += ["", *(f"Not checked: {what} ({count})." for what, count in verdict.unchecked.items() if count)]
    lines.append(f"{verdict.faults.total()} faults, {len(verdict.violations)} violations.")
    return "\n".join(lines)
