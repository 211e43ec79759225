"""Shows a run's progress on a terminal: four lines that are redrawn, with notices scrolling by above them."""

import datetime
import math
import threading
import time

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.spinner import Spinner
from rich.table import Table
from rich.text import Text

from meshcut.report.progress import METRICS_SHOWN, describe_metrics, notice_for, status_figures, usage_figures
from meshcut.report.run_metrics import RunMetrics
from meshcut.runtime.history.events import Event

BAR_WIDTH = 36
MOST_WAITING = 2000
"""While this many of the job's prints wait for the terminal, further ones are only counted."""
YEAR_S = 365 * 86400
LEVELS = "▁▂▃▄▅▆▇█"
STYLES = {"failure": "red", "save_failed": "red", "damaged": "red", "waiting": "yellow", "slow": "yellow"}


class Sparkline:
    """A one-line chart of a metric over a whole run. When it is full, neighbouring points are averaged in pairs."""

    def __init__(self) -> None:
        self._means: list[float] = []
        self._pending: list[float] = []
        self._stride = 1
        self._last_step = 0

    def add(self, step: int, value: float) -> None:
        """Adds a step's value, unless the step is being replayed or the value is not finite."""
        if step <= self._last_step or not math.isfinite(value):
            return
        self._last_step = step
        self._pending.append(value)
        if len(self._pending) == self._stride:
            self._means, self._pending = [*self._means, sum(self._pending) / self._stride], []
        if len(self._means) == BAR_WIDTH:
            self._means = [(one + other) / 2 for one, other in zip(self._means[::2], self._means[1::2], strict=True)]
            self._stride *= 2

    def __str__(self) -> str:
        low, high = min(self._means, default=0.0), max(self._means, default=0.0)
        return "".join(LEVELS[round((mean - low) / (high - low or 1) * (len(LEVELS) - 1))] for mean in self._means)


class Dashboard:
    """Draws a progress bar, a sparkline of the first metric and the run's figures, ten times a second.

    `Monitor` calls it with each event, and it prints nothing then, so a slow terminal holds up no event.
    It draws from its own thread, and reads the figures under the `lock` that is held while events are observed.
    """

    def __init__(self, run: RunMetrics, lock: threading.Lock) -> None:
        self._run = run
        self._lock = lock
        self._sparkline = Sparkline()
        self._spinner = Spinner("dots", "Compiling")
        self._notices: list[Text] = []
        self._left_out = 0
        self._console = Console(stderr=True, highlight=False)
        self._live = Live(console=self._console, redirect_stdout=False, auto_refresh=False)
        self._closed = threading.Event()
        self._drawing = threading.Thread(target=self._draw_until_closed, name="meshcut-dashboard", daemon=True)
        self._live.start()
        self._drawing.start()

    def __call__(self, event: Event) -> None:
        if event["event"] == "print" and len(self._notices) >= MOST_WAITING:
            self._left_out += 1
        elif line := notice_for(event, self._run):
            self._notices.append(Text(line, STYLES.get(event["event"], "")))
        if event["event"] == "compiled":
            self._spinner.update(text="Starting workers")
        if event["event"] == "step" and self._run.metrics:
            self._sparkline.add(event["step"], next(iter(self._run.metrics.values())))

    def close(self) -> None:
        """Draws the last frame, and stops drawing."""
        self._closed.set()
        self._drawing.join()
        self._draw()
        if self._run.stepped_at is None:
            self._live.update(Text(), refresh=True)
        self._live.stop()

    def _draw_until_closed(self) -> None:
        while not self._closed.wait(0.1):
            self._draw()

    def _draw(self) -> None:
        with self._lock:
            lines, self._notices, view = self._notices, [], self._view()
            left_out, self._left_out = self._left_out, 0
        if left_out:
            lines.append(Text(f"{left_out:,} prints came too quickly to be shown. They are in events.jsonl.", "yellow"))
        if lines:
            self._console.print(Text("\n").join(lines), soft_wrap=True)
        self._live.update(view, refresh=True)

    def _view(self) -> RenderableType:
        run = self._run
        if run.stepped_at is None:
            return self._spinner
        left_s = run.remaining_s or 0
        left = f"  {datetime.timedelta(seconds=round(left_s))} left" if 0 < left_s < 100 * YEAR_S else ""
        grid = Table.grid(padding=(0, 2))
        bar = ProgressBar(run.last_step, run.step or 0, BAR_WIDTH)
        grid.add_row(bar, Text(f"step {run.step}/{run.last_step}{left}"))
        grid.add_row(Text(str(self._sparkline), "cyan"), Text(describe_metrics(run.metrics, METRICS_SHOWN), "bold"))
        now = run.stepped_at if self._closed.is_set() else time.time()
        rows = filter(None, (status_figures(run, now), usage_figures(run)))
        return Group(grid, *(Text("  ".join(row), "dim") for row in rows))
