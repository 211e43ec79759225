"""Decides which leaves are copies of loaded ones, among those that hold the same numbers in `init`.

If the two are made of the very same numbers, and those are more than a filling, that settles it. Otherwise it could be
an accident: one array of zeros may serve a bias and its momentum, and two models may each have a scalar of 2.5. The
graph cannot tell, since JAX casts scalars while it traces, and NumPy its own arrays. The rest of the state is then the
evidence: if "ema/w" is certainly a copy of "params/w", the part "ema" mirrors "params", and "ema/b" is a copy too.
"""

from collections.abc import Collection, Iterator, Mapping

from meshcut.frontend.derivation.forms import Form, Forms
from meshcut.ir import Value

Pair = tuple[str, str]
"""A loaded leaf and another leaf, or the two parts of the state in which such leaves have the same place."""


class Copies:
    """Compares the leaves that are not loaded with those that are. `derived` are computed from a loaded one's value."""

    def __init__(
        self, forms: Forms, loaded: Mapping[str, Value], others: Mapping[str, Value], derived: Collection[str]
    ) -> None:
        self._values, self._loaded = {**loaded, **others}, loaded
        self._forms: dict[str, Form] = {name: forms[value] for name, value in self._values.items()}
        self._others = others
        same, equal = list(self._same()), list(self._equal_constants())
        certain = [pair for pair in same if self._is_telling(pair)]
        certain += [pair for pair in equal if self._is_telling(pair) and self._is_cast(pair)]
        mirrors = {parts_of(*pair) for pair in certain} | self._whole_mirrors(same, equal, derived)
        exact = {parts for parts in mirrors if self._agree(parts)}
        self.originals: dict[str, list[str]] = {}
        """The loaded leaves of which each leaf is a copy, the most precise first."""
        certain += [pair for pair in same if parts_of(*pair) in mirrors]
        certain += [pair for pair in equal if parts_of(*pair) in exact]
        for original, name in sorted(dict.fromkeys(certain), key=lambda pair: -self._forms[pair[0]].itemsize):
            self.originals.setdefault(name, []).append(original)
        suspects = [*same, *(pair for pair in equal if parts_of(*pair) in mirrors or self._is_suspect(pair))]
        suspects += [pair for parts in sorted(exact) for pair in self.counterparts(parts)]
        self.doubtful = [pair for pair in suspects if pair[1] not in self.originals and pair[1] not in derived]
        """The pairs that may be a weight and its copy, or may be equal by accident."""

    def _same(self) -> Iterator[Pair]:
        by_identity: dict[int, list[str]] = {}
        for name, value in self._loaded.items():
            if not value.type.is_key:
                by_identity.setdefault(self._forms[name].identity, []).append(name)
        return (
            (original, name) for name in self._others for original in by_identity.get(self._forms[name].identity, ())
        )

    def _equal_constants(self) -> Iterator[Pair]:
        """Only floats count, since tables of integers and masks are often equal, and are not trained."""
        names = [name for name, value in self._values.items() if value.constant is not None and _is_float(value)]
        originals = [name for name in names if name in self._loaded]
        pairs = ((original, name) for name in names if name in self._others for original in originals)
        return (pair for pair in pairs if self._values[pair[0]] is not self._values[pair[1]] and self._are_equal(pair))

    def _are_equal(self, pair: Pair) -> bool:
        return self._forms[pair[0]].equals(self._forms[pair[1]])

    def _is_telling(self, pair: Pair) -> bool:
        return self._forms[pair[0]].is_telling

    def _is_cast(self, pair: Pair) -> bool:
        return bool(self._values[pair[0]].dtype != self._values[pair[1]].dtype)

    def _whole_mirrors(self, same: list[Pair], equal: list[Pair], derived: Collection[str]) -> set[Pair]:
        """Returns the parts that repeat every loaded leaf, which is no accident even if all are fillings.

        Zeros are the exception, since an optimizer's state also repeats every leaf.
        """
        repeated: dict[Pair, set[str]] = {}
        for original, name in (*same, *equal):
            repeated.setdefault(parts_of(original, name), set()).add(original)
        hints = (*same, *filter(self._is_cast, equal))
        hinted = {parts_of(*pair) for pair in hints if pair[1] in derived or not self._forms[pair[0]].is_zero}
        weights = {name for name, value in self._loaded.items() if _is_float(value)}
        return {parts for parts in hinted if repeated[parts] >= weights}

    def _agree(self, parts: Pair) -> bool:
        """Returns whether two parts are equal in all the leaves that both have."""
        return all(map(self._are_equal, self.counterparts(parts)))

    def _is_suspect(self, pair: Pair) -> bool:
        """Returns whether two separate constants are equal in a way that is seldom an accident."""
        is_unusual_cast = self._is_cast(pair) and self._values[pair[0]].constant.flat[0] not in (0, 1)
        return self._is_telling(pair) or (is_unusual_cast and self._agree(parts_of(*pair)))

    def counterparts(self, parts: Pair) -> Iterator[Pair]:
        """Yields each loaded float of the first part, with the leaf at its place in the second, if not loaded."""
        first, second = (part.split("/") if part else [] for part in parts)
        for original, value in self._loaded.items():
            path = original.split("/")
            name = "/".join(second + path[len(first) :])
            if path[: len(first)] == first and name in self._others and _is_float(value):
                yield original, name

    def finer(self) -> dict[str, str]:
        """Maps each copy that a loaded leaf was rounded from to that leaf. The file may have the digits for it."""

        def has_more_digits(original: str, name: str) -> bool:
            rounded, form = self._forms[original], self._forms[name]
            if form.identity == rounded.identity:
                return form.itemsize > rounded.itemsize
            constants = zip(form.constants, rounded.constants, strict=True)
            return form.itemsize > rounded.itemsize and any((a != b.astype(a.dtype)).any() for a, b in constants)

        pairs = [(originals[0], name) for name, originals in self.originals.items()]
        parts = {parts_of(*pair) for pair in pairs if has_more_digits(*pair)}
        return {name: original for original, name in pairs if parts_of(original, name) in parts}


def parts_of(first: str, second: str) -> Pair:
    """Drops the common end of two paths: "params/mlp/w" and "opt/z/mlp/w" give "params" and "opt/z"."""
    firsts, seconds = first.split("/"), second.split("/")
    while firsts and seconds and firsts[-1] == seconds[-1]:
        del firsts[-1], seconds[-1]
    return "/".join(firsts), "/".join(seconds)


def _is_float(value: Value) -> bool:
    return "float" in value.dtype.name and value.type.size > 0
