"""Words the errors for code that cannot be traced. Each names the user's line and ends with a remedy."""

import traceback
from collections.abc import Iterable
from typing import Any

from meshcut.errors import BadInput, BrokenRule
from meshcut.frontend.sources import model_frames
from meshcut.frontend.torch.symbolic.values import Call
from meshcut.job.user_code import describe_frames
from meshcut.project.own_code import installed_path, is_model_file

FOR_A_LIBRARY = (
    "A library may look only at what all batches have in common, such as the size of their images. Give them one "
    "layout, compute the result in `batch` and pass it to the model, or turn the feature off in the model's config.\n"
    "Otherwise override this method with one that keeps all elements, and chooses with torch.where."
)


class Crossing(BrokenRule):
    """The host's code and the step share a variable, which they can in the eager loop but not in a run (wall.py)."""


class Undecided(BadInput):
    """Python needs a value that only the step will know. If that is for an `if`, its branches may be selected."""

    site: tuple[str, int] = ("", 0)
    """The file and the line."""


class Untraceable(Exception):
    """A call cannot be traced. The interpreter adds the user's line, and raises BadInput in its place."""

    def __init__(self, reason: str, remedy: str, may_be_a_test: bool = False) -> None:
        super().__init__(reason)
        self.reason, self.remedy, self.may_be_a_test = reason, remedy, may_be_a_test

    def at(self, where: Any) -> BadInput:
        """Returns the error for the call with this JAX traceback."""
        text = "\n".join([self.reason, *_describe(where), self.remedy]).strip()
        if not (self.may_be_a_test and model_frames(where)):
            return BadInput(text)
        error = Undecided(text)
        error.site = innermost_file(where), model_frames(where)[-1].line
        return error


class NeedsData(Untraceable):
    """The call could be traced if its operands' elements were known."""

    def at(self, where: Any) -> BadInput:
        remedy = FOR_A_LIBRARY if is_in_library(where) else self.remedy
        return Untraceable(self.reason, remedy, self.may_be_a_test).at(where)


def lines_of_the_job() -> list[str]:
    """Describes the lines that the job's code has come to, without those of whoever has called Meshcut."""
    stack = traceback.extract_stack()
    entries = [
        at for at, each in enumerate(stack) if each.filename.endswith(("tracing/session.py", "recording/wall.py"))
    ]
    return describe_frames(stack[max(entries, default=len(stack)) :])


def lines_of_first(calls: Iterable[Call]) -> list[str]:
    """Describes the lines of the first among some calls that the job's own code has made."""
    for where in filter(None, (call.origin.traceback for call in calls)):
        if any(code.co_filename.endswith("tracing/session.py") for code in where.raw_frames()[0]):
            return _describe(where)
    return []


def _describe(where: Any) -> list[str]:
    return describe_frames(traceback.FrameSummary(x.file, x.line, x.function) for x in model_frames(where))


def innermost_file(where: Any) -> str:
    """Returns the file of the last model code in a JAX traceback, as its code names it."""
    return next((code.co_filename for code in where.raw_frames()[0] if is_model_file(code.co_filename)), "")


def is_in_library(where: Any) -> bool:
    """Tells whether the last model code in a JAX traceback is installed, so that the user cannot edit it."""
    return any(installed_path(frame.file) for frame in model_frames(where)[-1:])


def no_translation(name: str, detail: str = "") -> Untraceable:
    return Untraceable(
        f"The operator {name} has no translation to JAX{detail and f' for this call: {detail}'}.",
        "Compute this with other operators, or register a translation with meshcut.torch.translation.",
    )


def shape_depends_on_data(name: str) -> Untraceable:
    return NeedsData(
        f"The shape of the result of {name} depends on a tensor's elements, but every step must have the same shapes.",
        "Keep all elements and mask them: for x[mask].mean(), write torch.where(mask, x, 0).sum() / mask.sum().\n"
        "Where a function takes the size, as one_hot, bincount and repeat_interleave do, pass it.",
    )


def python_reads_data() -> Untraceable:
    return NeedsData(
        "Python needs a tensor's value here, for a branch, a size or a float(), but the step is traced once, with no "
        "data.",
        "Choose with torch.where or torch.clamp, and use torch's functions in place of math's. The result of .item() "
        "may go into arithmetic and metrics.",
        may_be_a_test=True,
    )


def tests_identity() -> Untraceable:
    return Untraceable(
        "This tests a number or a chosen tensor with `is`, `match` or `type`, but the step is traced once, with a "
        "stand-in for it.",
        "Use the number as a factor, or choose with torch.where. To ask for its class, use isinstance.",
    )


def writes_to_real_tensor() -> Untraceable:
    return Untraceable(
        "This writes to a tensor that was made outside make() and the step, so the change would not be saved.",
        "Make the tensor in make(), as a buffer of the model.",
    )


def outlives_its_step() -> Untraceable:
    return Untraceable(
        "This reads a tensor that an earlier step or make() computed, and that is not part of the state.",
        "Register it as a buffer of the model, or compute it anew in each step.",
    )


def view_at_unknown_index() -> Untraceable:
    return Untraceable(
        "x[i], where i is a tensor with no dimensions, is a view in eager PyTorch but a copy here, and one of the two "
        "is then written.",
        "Read with x[i].clone(), and write with x[i] = value.",
    )


def loss_scaling() -> Untraceable:
    return Untraceable(
        "This GradScaler was made outside make(), where PyTorch turned it off for lack of a GPU.",
        "Make it in make(), as an attribute of the model, or give autocast dtype=torch.bfloat16.",
    )


def text_from_data() -> Untraceable:
    return Untraceable(
        "This makes text of a value that only the step will know, but the step is traced once, with no data.",
        "Return the value as a metric. Text that goes straight to print() or a logger is allowed, and shows no value.",
    )


def shares_a_written_array() -> Untraceable:
    return Untraceable(
        "This tensor shares a NumPy array with another, which has been written to since. Here they share nothing.",
        "Call from_numpy once and take views of the result, or give each tensor a copy of the array.",
    )


def shares_memory_at_first() -> Untraceable:
    return Untraceable(
        "This uses one of two kept tensors that share memory only after the first step, and the other is written to.",
        "Give each its own memory from the start, with clone().",
    )


def selected_and_written() -> Untraceable:
    return Untraceable(
        "This uses a tensor that an `if`, `max` or `min` has selected, or that it was selected from, and the other was "
        "written to.",
        "Give each a tensor of its own, with clone().",
    )


def move_to_an_unsure_device() -> Untraceable:
    return Untraceable(
        'A tensor was moved to a computed "cpu", which may be the host or what a tensor on the mesh calls its device. '
        "Only a move to the host makes a copy, and this line would show the difference.",
        'Write "cpu" itself or x.device, or add copy=True.',
    )


def repeats_a_draw_of_make() -> Untraceable:
    return Untraceable(
        "This has the seed and the shape of a draw in make(), so eager PyTorch would give both the same numbers.",
        "Keep that tensor in a buffer. If the two need not be the same, choose another seed here.",
    )
