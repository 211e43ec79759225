"""What a run gets out of its machines: tokens a second, utilisation and memory.

Each agent tells the coordinators what its program's step holds and how much memory its workers have used. The leader
records a `usage` event whenever the whole has changed, and every view divides by the step time that it has measured.
"""

import math
import re

import msgspec

from meshcut.backends.executable import Bundle, Leaf
from meshcut.runtime.protocol.messages import Message, Status
from meshcut.support.units import describe_bytes

_TOKENS_NAME = re.compile(r"token|(^|[/_])(inputs?|ids|text)$")


class Usage(msgspec.Struct, frozen=True):
    """The fields of a `usage` event. None means that a figure is not known, or does not apply."""

    examples_per_step: int | None = None
    tokens_per_step: int | None = None
    model_flops: float = 0.0
    """What the model needs for one step, on all devices together."""
    arithmetic_s: float = 0.0
    """The time that those flops would take at the devices' peak rate, or 0 if that is not known."""
    memory_bytes: int | None = None
    """The most resident memory that any worker has had."""
    process_bytes: int | None = None
    """The plan's bound on that."""
    device_bytes: int | None = None
    """The plan's bound on an accelerator's own memory, which is not measured."""
    workers: int | None = None
    machines: int | None = None
    """How many have ranks."""
    spares: tuple[str, ...] = ()

    @staticmethod
    def of(bundle: Bundle) -> "Usage":
        """Returns what follows from the plan alone."""
        return Usage(
            examples_per_step=next((leaf.shape[0] for leaf in bundle.batch if leaf.shape), None),
            tokens_per_step=count_tokens(bundle.batch),
            model_flops=bundle.model_flops,
            arithmetic_s=bundle.at_peak_s or 0.0,
            process_bytes=bundle.process_bytes,
            device_bytes=bundle.peak_bytes if bundle.target.accelerator else None,
            workers=bundle.mesh.size,
        )

    def examples_per_s(self, step_s: float | None) -> float | None:
        """Returns the throughput at this step time."""
        return self.examples_per_step / step_s if self.examples_per_step and step_s else None

    def tokens_per_s(self, step_s: float | None) -> float | None:
        """Returns the same in tokens."""
        return self.tokens_per_step / step_s if self.tokens_per_step and step_s else None

    def tokens_per_device_s(self, step_s: float | None) -> float | None:
        """Returns the tokens a second for each device."""
        tokens_per_s = self.tokens_per_s(step_s)
        return tokens_per_s / self.workers if tokens_per_s and self.workers else None

    def utilization(self, step_s: float | None) -> float | None:
        """Returns the MFU at this step time. Events from before 0.3.0 have no `model_flops`, and so give none."""
        return self.arithmetic_s / step_s if self.model_flops and self.arithmetic_s and step_s else None

    def describe_memory(self) -> str | None:
        """Returns a phrase such as "412 MB of 530 MB"."""
        if not (self.memory_bytes and self.process_bytes):
            return None
        if self.device_bytes:
            return f"{describe_bytes(self.device_bytes)} planned, {describe_bytes(self.memory_bytes)} on the host"
        return f"{describe_bytes(self.memory_bytes)} of {describe_bytes(self.process_bytes)}"


class MachineUsage(Message, frozen=True):
    """An agent's part, which it sends whenever that has changed."""

    usage: Usage


def count_tokens(batch: tuple[Leaf, ...]) -> int | None:
    """Returns the size of the batch's array of tokens: the first that is named so, or the first if all are integers."""
    rows = [leaf for leaf in batch if len(leaf.shape) > 1]
    integers = [leaf for leaf in rows if "int" in leaf.dtype]
    named = [leaf for leaf in integers if _TOKENS_NAME.search(leaf.name)]
    is_all_text = all(len(leaf.shape) == 2 and "float" not in leaf.dtype for leaf in rows)
    return next((math.prod(leaf.shape) for leaf in named or integers * is_all_text), None)


def combine(statuses: list[Status], parts: dict[str, Usage]) -> Usage | None:
    """Returns the whole run's usage, from every agent's latest status and part."""
    working = [status for status in statuses if status.ranks]
    if not (known := [parts[status.agent] for status in working if status.agent in parts]):
        return None
    spares = tuple(sorted(status.machine for status in statuses if not (status.ranks or status.leaving)))
    fullest = max(known, key=lambda part: part.memory_bytes or 0)
    return msgspec.structs.replace(fullest, machines=len(working), spares=spares)
