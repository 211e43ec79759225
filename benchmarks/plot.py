"""Draws the JSON that plans.py and goodput.py wrote, as one figure."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

COLOURS = {"jax": "#c4c4c4", "jax expert": "#757575", "meshcut": "#0b6bcb"}
LABELS = {"jax": "JAX, same annotations", "jax expert": "JAX, expert's constraints", "meshcut": "Meshcut"}
RENAMED = {
    "speed-up over JAX's best": "decoder, against the expert",
    "goodput under faults over JAX's": "decoder, a kill every minute",
    "geometric mean speed-up over JAX": "those examples' geometric mean",
    "jobs an hour over JAX's": "a stream of short jobs",
}


def draw_traffic(axes, plans: dict[str, dict]):
    plans = {name: result for name, result in plans.items() if "jax" in result}
    for offset, system in enumerate(COLOURS):
        gigabytes = [result.get(system, {}).get("sent_bytes", np.nan) / 1e9 for result in plans.values()]
        positions = np.arange(len(plans)) + 0.28 * (offset - 1)
        bars = axes.barh(positions, gigabytes, 0.28, color=COLOURS[system], label=LABELS[system])
        axes.bar_label(
            bars, [f"{size:,.0f}" if size >= 100 else f"{size:.3g}" for size in gigabytes], padding=2, size=7
        )
    axes.set_yticks(range(len(plans)), plans)
    axes.set(xscale="log", xlabel="GB a device in one step (less is better)", title="Traffic, planned")
    axes.legend(frameon=False, loc="lower right", fontsize=8)


def draw_ratios(axes, goodput: dict):
    """Bars are medians, and whiskers reach the best and the worst run."""
    figures = [figure for figure in goodput["figures"] if figure["higher_is_better"] and "over JAX" in figure["name"]]
    medians = np.array([figure["median"] for figure in figures])
    lowest, highest = (np.array([extreme(figure["values"]) for figure in figures]) for extreme in (min, max))
    names = [RENAMED.get(figure["name"], figure["name"].removesuffix(": speed-up over JAX")) for figure in figures]
    bars = axes.barh(names, medians, 0.6, xerr=[medians - lowest, highest - medians], color=COLOURS["meshcut"])
    axes.bar_label(bars, fmt="{:.1f}x", padding=3, size=8)
    axes.axvline(1, color=COLOURS["jax expert"], linewidth=1)
    cores = len(goodput["settings"]["cores"])
    axes.set(xlabel="times JAX in the same run (more is better)", title=f"Speed, measured on {cores} cores")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plans", type=Path)
    parser.add_argument("--goodput", type=Path)
    parser.add_argument("output", type=Path, help="an .svg or .png file")
    args = parser.parse_args()
    panels = [(draw, path) for draw, path in [(draw_traffic, args.plans), (draw_ratios, args.goodput)] if path]
    if not panels:
        parser.error("give --plans, --goodput or both")
    figure, [all_axes] = plt.subplots(
        1, len(panels), figsize=(6.5 * len(panels), 6), squeeze=False, layout="constrained"
    )
    for axes, (draw, path) in zip(all_axes, panels, strict=True):
        draw(axes, json.loads(path.read_text()))
        axes.invert_yaxis()
        axes.margins(x=0.12)
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(args.output, dpi=150)


if __name__ == "__main__":
    main()
