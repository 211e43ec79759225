"""Serves a run's metrics over HTTP, for Prometheus to scrape."""

import threading
import time
from collections.abc import Iterator
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from prometheus_client import CollectorRegistry, make_wsgi_app
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from meshcut.errors import BadInput
from meshcut.report.run_metrics import RunMetrics
from meshcut.rpc import Address


class MetricsPort(Collector):
    """A read-only HTTP server for the metrics, which runs on its own thread.

    Anyone may connect, so it serves one connection at a time. A stranger can then delay a scrape, but cannot use up
    threads or memory.
    """

    def __init__(self, run: RunMetrics, lock: threading.Lock, address: Address) -> None:
        self._run = run
        self._lock = lock
        registry = CollectorRegistry()
        registry.register(self)
        try:
            self._server = make_server(*address, make_wsgi_app(registry), _QuietServer, _QuietHandler)
        except OSError as error:
            raise BadInput(f"Cannot serve metrics on {address}: {error.strerror}. Choose another port.") from None
        threading.Thread(target=self._server.serve_forever, args=(0.1,), name="meshcut-metrics", daemon=True).start()

    def collect(self) -> list[Metric]:
        """Returns the current metrics. prometheus_client calls this for each scrape."""
        with self._lock:
            return list(_families(self._run))

    def close(self) -> None:
        """Stops serving."""
        stopping = threading.Thread(target=self._server.shutdown, daemon=True)
        stopping.start()
        stopping.join(0.5)  # A slow client must not hold up the exit.
        self._server.server_close()


def _families(run: RunMetrics) -> Iterator[Metric]:
    usage, step_s = run.usage, run.step_s
    gauges = [
        ("step", run.step, "The last step that every worker finished"),
        ("target_step", run.last_step, "The step at which the run ends"),
        ("committed_step", run.committed, "The latest commit"),
        ("step_seconds", step_s, "The median of recent steps"),
        ("last_step_timestamp_seconds", run.stepped_at, "When the last step ended"),
        ("examples_per_second", usage.examples_per_s(step_s), "By the batch's first dimension"),
        ("tokens_per_second", usage.tokens_per_s(step_s), "Padding included"),
        ("tokens_per_device_second", usage.tokens_per_device_s(step_s), "The same for each device"),
        ("utilization_ratio", usage.utilization(step_s), "MFU: the model's flops over the devices' peak"),
        ("worker_memory_bytes", usage.memory_bytes, "The most resident memory that any worker has had"),
        ("worker_memory_bound_bytes", usage.process_bytes, "The plan's bound on that"),
        ("device_memory_bound_bytes", usage.device_bytes, "The plan's bound on an accelerator's memory"),
        ("machines", usage.machines, "Those that have ranks"),
        ("spare_machines", usage.machines and len(usage.spares), "Those that wait to take over"),
        ("goodput_ratio", run.goodput(time.time()), "The share of the time that went into steps which were kept"),
        ("waiting", run.waiting is not None, "1 while the run waits for machines, its log or a batch"),
        ("leading", run.leads, "0 while this coordinator stands by"),
    ]
    yield from (
        GaugeMetricFamily(f"meshcut_{name}", text, float(value)) for name, value, text in gauges if value is not None
    )
    yield CounterMetricFamily("meshcut_failed_saves", "Saves that were abandoned", run.failed_saves)
    failures = CounterMetricFamily("meshcut_failures", "Aborted steps", labels=["cause"])
    for cause, count in run.failures.items():
        failures.add_metric([cause], count)
    yield failures
    metrics = GaugeMetricFamily("meshcut_job_metric", "The job's own scalar metrics", labels=["function", "name"])
    for function, values in (("step", run.metrics), ("evaluate", run.evaluation)):
        for name, value in values.items():
            metrics.add_metric([function, name], value)
    yield metrics


class _QuietServer(WSGIServer):
    def handle_error(self, *_: Any) -> None:
        pass


class _QuietHandler(WSGIRequestHandler):
    timeout = 2.0

    def log_message(self, *_: Any) -> None:
        pass
