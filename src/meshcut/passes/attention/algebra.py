"""Gives a normal form to the arithmetic of a softmax and its gradient, so that equal formulas compare equal.

A `Formula` is a sum of products of *atoms*, with exact coefficients and whole powers. A sum over the keys is taken term
by term, and whatever does not vary with the key is moved out of it. With X the exponential of the scores, R that of
their row's maximum, and G the gradient of the weights, JAX's two rules for a softmax's gradient give

    P G - P sum(P G)                                    where P = X/R / sum(X/R)
    (G / Z - sum(G X/R / Z^2)) X/R                      where Z = sum(X/R)

and both become `X G / sum(X) - X sum(X G) / sum(X)^2`. The maximum cancels, and so does a gradient through it.
"""

from collections import Counter
from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from meshcut.passes.attention.layouts import NotAttention, View

MOST_TERMS = 32


@dataclass(frozen=True)
class Test:
    """Is 1 where a boolean array has a given value, and 0 elsewhere."""

    view: View
    holds: bool
    unless: tuple["Test", ...] = ()
    """Tests that are the same for all keys. Where any of them holds, this one counts as holding too."""

    @property
    def opposite(self) -> "Test":
        """The test that holds where the array has the other value."""
        return Test(self.view, not self.holds)


class Masking(NamedTuple):
    """Replaces the scores by `fill` wherever a test fails."""

    test: Test
    fill: float


class Biasing(NamedTuple):
    """Adds a multiple of an array to the scores."""

    view: View
    factor: float
    coarseness: float = 1.0
    """How many times as coarsely as in float32 the sum is rounded."""


@dataclass(frozen=True)
class Product:
    """The sum over the features of an array that does not vary with the key, times one that does."""

    by_query: View
    by_key: View


@dataclass(frozen=True)
class Squashed:
    """The tanh of a multiple of a product, as in a soft cap."""

    product: Product
    factor: float


@dataclass(frozen=True)
class Exponential:
    """The exponential of the scores, which are a scaled product that is then masked and biased in this order."""

    product: Product
    scale: float = 1.0
    steps: tuple[Masking | Biasing, ...] = ()
    squashed: Squashed | None = None
    """What is scaled in the product's place, under a soft cap."""
    second: Product | None = None
    """One that is added to the first before all else, as for the rotated features of latent attention."""

    @property
    def slope(self) -> "Formula":
        """The derivative of an allowed score with respect to the product."""
        if not self.squashed:
            return Formula.of(times=self.scale)
        return (Formula.of() - Formula.of(self.squashed, self.squashed)) * Formula.of(
            times=self.scale * self.squashed.factor
        )

    @property
    def implied(self) -> set[Test]:
        """The tests that hold wherever this is not zero."""
        masks = [step for step in self.steps if isinstance(step, Masking)]
        return {mask.test for mask in masks} if all(mask.fill == -np.inf for mask in masks) else set()


@dataclass(frozen=True)
class OfRow:
    """Something that does not vary with the key: the "sum", "log" or "exp" of a term, a "total", or an "array"."""

    kind: str
    of: Hashable


class Total(NamedTuple):
    """The sum of the exponentials of a row's scores and of its sink. An `OfRow` makes an atom of it."""

    scores: Exponential
    sink: Biasing

    @property
    def formula(self) -> "Formula":
        return Formula.of(OfRow("total", self))

    @property
    def of_sink(self) -> "Formula":
        """The sink's own exponential. Written thus, it leaves the total a single term, which can be divided by."""
        return self.formula - Formula.of(self.scores).summed_over_keys()


Atom = Test | Product | Squashed | Exponential | OfRow | View
"""A `View` stands for an array of which nothing is known."""
Term = frozenset[tuple[Atom, int]]
"""A product of powers of atoms."""


def _term(powers: Iterable[tuple[Atom, int]]) -> Term:
    total = Counter[Atom]()
    for atom, power in powers:
        total[atom] = 1 if isinstance(atom, Test) else total[atom] + power
    implied = {
        test for atom, power in total.items() if isinstance(atom, Exponential) and power for test in atom.implied
    }
    return frozenset((atom, power) for atom, power in total.items() if power and atom not in implied)


@dataclass(frozen=True)
class Formula:
    """A sum of terms, each with a coefficient that is not zero."""

    terms: frozenset[tuple[Term, Fraction]] = frozenset()

    @staticmethod
    def sum(terms: Iterable[tuple[Term, Fraction]]) -> "Formula":
        total: dict[Term, Fraction] = {}
        for term, coefficient in terms:
            total[term] = total.get(term, 0) + coefficient
        if len(total) > MOST_TERMS:
            raise NotAttention("it computes more from its weights than a softmax and its gradient")
        return Formula(frozenset(each for each in total.items() if each[1]))

    @staticmethod
    def of(*atoms: Atom, times: float | Fraction = 1) -> "Formula":
        """Returns the product of some atoms and a finite number."""
        return Formula.sum([(_term((atom, 1) for atom in atoms), Fraction(times))])

    def __add__(self, other: "Formula") -> "Formula":
        return Formula.sum((*self.terms, *other.terms))

    def __sub__(self, other: "Formula") -> "Formula":
        return self + other * Formula.of(times=-1)

    def __mul__(self, other: "Formula") -> "Formula":
        return Formula.sum((_term((*ours, *theirs)), a * b) for ours, a in self.terms for theirs, b in other.terms)

    @property
    def atoms(self) -> set[Atom]:
        return {atom for term, _ in self.terms for atom, _ in term}

    @property
    def is_of_row(self) -> bool:
        """Whether it is the same for all keys."""
        return all(isinstance(atom, OfRow) for atom in self.atoms)

    @property
    def is_positive(self) -> bool:
        """Whether it is a single term that is made of exponentials and their sums. Only these may be divided by."""
        return len(self.terms) == 1 and all(factor > 0 and _is_positive(term) for term, factor in self.terms)

    def power(self, exponent: int) -> "Formula":
        """Raises a single term to a power."""
        ((term, coefficient),) = self.terms
        return Formula.sum([(_term((atom, power * exponent) for atom, power in term), coefficient**exponent)])

    def summed_over_keys(self) -> "Formula":
        def summed(term: Term) -> Term:
            outside = {each for each in term if isinstance(each[0], OfRow)}
            return _term((*outside, (OfRow("sum", term - outside), 1)))

        return Formula.sum((summed(term), coefficient) for term, coefficient in self.terms)

    def exponential(self) -> "Formula":
        """Returns the exponential of what is the same for all keys. It undoes a logarithm, as of a log-sum-exp."""
        result = Formula.of()
        for term, coefficient in self.terms:
            match list(term):
                case [(OfRow("log", Formula() as inner), 1)] if coefficient.denominator == 1:
                    result *= inner.power(int(coefficient))
                case _:
                    result *= Formula.of(OfRow("exp", (term, abs(coefficient)))).power(1 if coefficient > 0 else -1)
        return result

    def ratio_to(self, other: "Formula") -> float | None:
        """Returns the number by which another formula must be multiplied to give this one, if there is any."""
        ours, theirs = dict(self.terms), dict(other.terms)
        ratios = {ours[term] / theirs[term] for term in ours} if ours.keys() == theirs.keys() else set()
        return float(ratios.pop()) if len(ratios) == 1 else None


def _is_positive(term: Term) -> bool:
    def is_positive(atom: Atom) -> bool:
        match atom:
            case OfRow("sum", frozenset() as inner):
                return _is_positive(inner)
            case OfRow("exp" | "total") | Exponential():
                return True
        return False

    return all(is_positive(atom) for atom, _ in term)
