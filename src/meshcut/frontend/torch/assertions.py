"""Recognises a Python branch on a tensor that is only an assertion, which can be checked as the step runs.

    assert (ids >= 0).all()
    if not torch.isfinite(scale).all():
        raise ValueError("...")

One way out of such a branch does nothing but raise. So the trace takes the other, and the step fails if that was wrong.
`torch.distributions` validates all its arguments like this.
"""

import dis
import inspect
from itertools import dropwhile

_PASSED_OVER = ("TO_BOOL", "EXTENDED_ARG", "NOT_TAKEN")


def outcome_without_error() -> bool | None:
    """Returns the truth value for which the branch that is asking for one does not raise, or None if neither raises."""
    frame = inspect.currentframe()
    while frame and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    if frame is None:
        return None
    code = [each for each in dis.get_instructions(frame.f_code) if each.opname not in _PASSED_OVER]
    branch, *following = _from(code, frame.f_lasti)
    if not (branch.opname.startswith("POP_JUMP") and branch.opname.endswith(("_IF_TRUE", "_IF_FALSE"))):
        return None
    jumps_if = branch.opname.endswith("_IF_TRUE")
    if _only_raises(following):
        return jumps_if
    return not jumps_if if _only_raises(_from(code, branch.argval)) else None


def _from(code: list[dis.Instruction], offset: int) -> list[dis.Instruction]:
    return list(dropwhile(lambda each: each.offset < offset, code))


def _only_raises(code: list[dis.Instruction]) -> bool:
    """Tells whether these instructions reach a `raise` with no jump, return or assignment on the way."""
    for each in code:
        if each.opname == "RAISE_VARARGS":
            return True
        if each.opcode in dis.hasjrel or each.opname.startswith(("RETURN", "YIELD", "STORE_ATTR", "STORE_SUBSCR")):
            return False
    return False
