"""Holds what is known about a plan. text.py and page.py arrange it, and plan.py offers it to users."""

from concurrent.futures import Future, ThreadPoolExecutor
from functools import cached_property

from meshcut.compiler import Compiled
from meshcut.compiler.captured import captured_warnings
from meshcut.compiler.proposals.remat import recomputation_instead
from meshcut.planner.explain import advice
from meshcut.planner.explain.parallelism import describe_parallelism
from meshcut.report import plan_summary, plan_time
from meshcut.report.plan_attention import attention_warnings
from meshcut.report.plan_experts import expert_warnings
from meshcut.report.plan_time import describe_seconds
from meshcut.support.units import describe_bytes


class PlanFacts:
    """A plan's figures, and its explanations, which are worked out on demand."""

    def __init__(self, compiled: Compiled, title: str, early_advice: Future[list[str]] | None = None):
        self.compiled, self.title, self._early_advice = compiled, title, early_advice
        self.mesh = compiled.bundle.mesh.sizes
        self.plan_hash = compiled.bundle.plan_hash
        self.predicted_step_s = compiled.bundle.predicted_step_s
        self.model_flops = compiled.bundle.model_flops
        self.predicted_mfu = compiled.bundle.predicted_mfu
        self.peak_bytes = compiled.worst("peak_bytes")
        self.process_bytes = compiled.worst("process_bytes")
        self.slot_bytes = compiled.worst("slot_bytes")
        self.sent_bytes = compiled.worst("sent_bytes")
        self.machine_sent_bytes = compiled.worst("machine_sent_bytes")
        self.collectives = compiled.worst("collectives")
        self.optimality_gap = compiled.bundle.optimality_gap

    @cached_property
    def parallelism(self) -> list[str]:
        """Sentences that name the plan in the field's terms, such as FSDP and tensor parallelism."""
        return describe_parallelism(self.compiled.explanation)

    @cached_property
    def time_spent(self) -> plan_time.TimeSpent:
        """The predicted step, divided into the model's own flops and the four ways in which time is lost."""
        return plan_time.time_spent(self.compiled.main).as_compiled(self.compiled.bundle.replayed)

    @cached_property
    def warnings(self) -> list[str]:
        """Sentences about annotations, constants and operations that cost more than the user may expect."""
        functions = self.compiled.functions
        ignored = dict.fromkeys(message for lowered in functions.values() for message in lowered.function.warnings)
        advised = self._early_advice.result() if self._early_advice else advice.warnings(self.compiled.explanation)
        return [
            *ignored,
            *captured_warnings(functions),
            *advised,
            *attention_warnings(self.compiled.main),
            *expert_warnings(self.compiled.main),
        ]

    @cached_property
    def instead_of_microbatches(self) -> list[str]:
        """The recomputation that a plan's microbatches spare it, if any, and the time that it would add."""
        if not (found := recomputation_instead(self.compiled.main)):
            return []
        sentences, added_s = found
        return [*sentences[:-1], f"{sentences[-1]}, which adds {describe_seconds(added_s)} of arithmetic"]

    @cached_property
    def transfers(self) -> list[plan_summary.Collective]:
        """The collectives, costliest first, each with its line, bytes, trips and the annotations behind it."""
        return plan_summary.collectives_of(self.compiled)

    def reasons(self, transfers: list[plan_summary.Collective]) -> list[str]:
        """Says what caused each collective, and what the best plan without it would cost. This runs the solver."""
        with ThreadPoolExecutor() as pool:
            return list(pool.map(self._reason, transfers))

    def _reason(self, transfer: plan_summary.Collective) -> str:
        plan, cause = self.compiled.explanation, transfer.cause
        if transfer.edge is None:
            return cause
        if (other := plan.next_best(transfer.edge)) is None:
            return f"{cause} The annotations leave no way round it."
        seconds, memory = other.seconds - plan.predicted_s, other.peak_bytes - plan.estimated_peak_bytes
        held = f", and hold {describe_bytes(abs(memory))} {'more' if memory > 0 else 'less'}"
        is_notable = abs(memory) > 0.02 * plan.estimated_peak_bytes
        if abs(seconds) < 1e-6 and not is_notable:
            return f"{cause} Another plan would do as well without it."
        change = f"{describe_seconds(abs(seconds))} {'longer' if seconds >= 0 else 'less'}"
        return f"{cause} The next best plan without it would take {change} a step{held * is_notable}."
