"""Sends a run's charts to Weights & Biases. Its own variables, such as WANDB_API_KEY and WANDB_MODE, apply as usual."""

import contextlib
import html
import importlib.util
import os
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

from meshcut.errors import BadInput
from meshcut.report.charts import Bins, Charts, Point, Value
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.uncharted import position

_AXIS = "step"
"""The charts go by this value. The service's own step only grows, so it would drop those after --from-step."""


class WeightsAndBiases(Charts):
    """Every command of a run adds to one run there, which has this one's identifier."""

    closing_patience_s = 60.0

    def __init__(self, run: RunMetrics, project: str) -> None:
        if importlib.util.find_spec("wandb") is None or importlib.util.find_spec("wandb.sdk") is None:
            raise BadInput("--wandb needs wandb. Install it with: pip install 'meshcut[wandb]'")
        self._entity, _, self._project = project.rpartition("/")
        if not self._project or set(self._project) & set("\\#?%:"):
            raise BadInput(f"--wandb {project} is no project's name. Write it as PROJECT or TEAM/PROJECT.")
        self._session: Any = None
        self._sent_until = 0
        super().__init__(run)

    def charted_until(self) -> int | None:
        """The service says so as a session opens. So it is unknown offline, and in a later turn as the leader."""
        if os.environ.get("WANDB_MODE") == "offline":
            return None
        session = self._session = self._session or self._open()
        step = session.summary.get(_AXIS) if session.resumed else 0
        is_known = session.settings.mode == "online" and isinstance(step, int) and not self._sent_until
        return position(step, True) if is_known else None

    def write(self, points: Iterator[Point]) -> None:
        try:
            for point in points:
                session = self._session = self._session or self._open()
                self._sent_until = point.step
                session.log({_AXIS: point.step} | {tag: _converted(value) for tag, value in point.values.items()})
            if self._session:
                self._session.finish()
        except Exception as error:
            with contextlib.suppress(OSError):
                print(f"meshcut: the run goes on without Weights & Biases: {error}", file=sys.stderr)

    def _open(self) -> Any:
        """This process does no training, so its machine's load, its output and its command line are not sent."""
        import wandb

        about = dict(self._run.about)
        settings = wandb.Settings(console="off", quiet=True, x_disable_stats=True, x_disable_meta=True)
        session = wandb.init(
            entity=self._entity or None,
            project=self._project,
            id=os.environ.get("WANDB_RUN_ID", about.pop("run", None)),
            name=os.environ.get("WANDB_NAME", os.path.basename(about.get("run_dir", ""))) or None,
            config=about,
            resume=None if os.environ.get("WANDB_MODE") == "offline" else "allow",
            reinit="create_new",
            settings=settings,
        )
        session.define_metric("*", step_metric=_AXIS)
        return session


def _converted(value: Value) -> Any:
    import wandb

    if isinstance(value, Bins):
        return wandb.Histogram(np_histogram=(np.array(value.counts), np.array(value.edges)))
    if isinstance(value, np.ndarray):
        from PIL import Image

        return wandb.Image(Image.fromarray(value[:, :, 0] if value.shape[2] == 1 else value))
    return wandb.Html(f"<pre>{html.escape(value)}</pre>", data_is_not_path=True) if isinstance(value, str) else value
