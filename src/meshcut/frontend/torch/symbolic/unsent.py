"""Defines what a step gets for the parts of a dataset's examples that are no arrays, and so are not collated."""

from typing import Any

from meshcut.errors import BadInput
from meshcut.frontend.torch.symbolic import identity
from meshcut.frontend.torch.symbolic.callers import is_model_code, is_only_shown
from meshcut.frontend.torch.symbolic.refusals import lines_of_the_job


class Unsent:
    """Refuses any use but to be shown. With no `value` it stands for a list, as of the examples' texts."""

    def __init__(self, name: str, value: Any = None) -> None:
        self.__name, self.stands_for = name, Unsent if value is None else type(value)
        if value is not None:
            identity.stand_ins[id(self)] = self

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return self.stands_for if is_model_code() else Unsent

    def __getattr__(self, name: str) -> Any:
        """Refuses whatever the real object may have, so that `getattr` cannot fall back to a default."""
        if name.startswith(("__", "_Unsent")) or self.stands_for is Unsent:
            raise AttributeError(f'The batch\'s part that is no array has no attribute "{name}" in a compiled step.')
        return self._refuse()

    def _refuse(self, *_: Any) -> Any:
        reason = f'This uses the batch\'s "{self.__name}", but only arrays and numbers reach a compiled step.'
        raise BadInput("\n".join([reason, *lines_of_the_job(), "Turn it into numbers where the batch is made."]))

    __eq__ = __hash__ = __bool__ = __len__ = __iter__ = __getitem__ = __contains__ = _refuse
    __int__ = __float__ = __index__ = __add__ = __radd__ = __mul__ = __rmul__ = __truediv__ = __rtruediv__ = _refuse

    def __repr__(self) -> str:
        return f"<{self.__name}>" if is_only_shown() else str(self._refuse())


def hidden(name: str, value: Any) -> Any:
    """Returns what stands for a private attribute of an example."""
    return None if value is None else Unsent(name, value)
