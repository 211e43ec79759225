"""Spreads a cut through a region, and works out which loops then compute the same as the region did.

A value *closes* where it is a sum over the cut dimension, or where a user needs all of it. That user must wait until a
loop has ended, so closings that depend on each other need a loop each. Cutting the batch of

    count = sum(mask)                  closes, in the first loop
    loss  = sum(errors) / count        the sum closes, in the second loop
    grads = backward(1 / count)        they close, in the second loop

gives a cheap loop that counts the tokens, and then the usual one. Only closed values pass from one loop to the next.
Each loop recomputes any other piece that it needs, so each value closes in the last loop that it can.
"""

from collections import Counter, deque
from collections.abc import Container, Iterable, Sequence

from meshcut.ir import Value
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.operation import Piecewise, resized
from meshcut.passes.pieces.sites import Site, Sites
from meshcut.sharding import ReduceOp


class Split:
    """The sites that are computed piece by piece, and the loops that do it.

    Loops are numbered by their *level*, which counts down to 1 for the last one.
    """

    def __init__(
        self, sites: Sites, trips: int, seeds: Iterable[tuple[Value, int | Cut]], members: Container[Site] | None = None
    ):
        """Cuts each seed along the given dimension, and spreads that through `members`, or through all the sites."""
        self.sites, self.trips = sites, trips
        self.piecewise: dict[Site, Piecewise] = {}
        self.made: dict[Value, Cut | None] = {}
        """The cut of each result of those sites. It is None if each trip makes a term of the result."""
        self.closing: dict[Value, int] = {}
        """The level of the loop that closes each value."""
        self.needed_at = Counter[Value]()
        """The level of the first loop that needs each value, directly or not."""
        self._spread([(value, cut if isinstance(cut, Cut) else Cut(cut, trips)) for value, cut in seeds], members)
        for site in reversed(sites.all):
            if site.is_link and len(site.operands) == 2 and site not in self.piecewise:
                self.sum_in_carry(site)
        self._find_levels()

    @property
    def levels(self) -> list[int]:
        """The loops' levels, in the order in which they run."""
        return sorted(set(self.closing.values()), reverse=True)

    def closed_by(self, level: int) -> list[Value]:
        """Returns the values that one loop closes, in program order."""
        return [value for value in reversed(self.closing) if self.closing[value] == level]

    def is_term(self, value: Value) -> bool:
        """Returns whether each trip makes one term of a sum that is this value."""
        is_uncut = value in self.made and self.made[value] is None
        return is_uncut and self.piecewise[self.sites.producers[value]].reduce_op is ReduceOp.SUM

    def sites_for(self, wanted: Iterable[Value], level: int) -> set[Site]:
        """Returns the sites that must run to compute `wanted` at a level.

        What earlier loops have closed is known by then, and so is every uncut value that is not inside a scan.
        """
        producers = self.sites.producers
        waiting = [producers[value] for value in wanted]
        found = set(waiting)
        while waiting:
            for value in waiting.pop().operands:
                site = producers.get(value)
                if site and site not in found and not self._is_known(value, site, level):
                    found.add(site)
                    waiting.append(site)
        return found

    def _is_known(self, value: Value, site: Site, level: int) -> bool:
        if value in self.made:
            return self.closing.get(value, level) > level
        return not site.within and value in site.op.results

    def _spread(self, seeds: list[tuple[Value, Cut]], members: Container[Site] | None) -> None:
        """Each site takes the first cut that reaches it, if its rule allows, and passes it on to its other arrays."""
        waiting, seen = deque(seeds), set(seeds)
        while waiting:
            value, cut = waiting.popleft()
            for site, port in self.sites.ports[value]:
                if site in self.piecewise or (members is not None and site not in members):
                    continue
                if found := self.sites.piecewise(site, port, cut):
                    self.piecewise[site] = found
                    self.made.update(zip(site.results, found.cuts[len(site.operands) :], strict=True))
                    for other, its_cut in zip(site.values, found.cuts, strict=True):
                        if its_cut and other.constant is None and (other, its_cut) not in seen:
                            seen.add((other, its_cut))
                            waiting.append((other, its_cut))

    def sum_in_carry(self, carry: Site) -> None:
        """Lets a scan's carry add up each trip's terms, if adding things up is all that it does.

        It is then, for example, the gradient of weights that all iterations share. Without this, the terms would close
        inside the scan, and the loop would hold a copy of that gradient for each iteration.
        """
        param = carry.results[0]
        path = self._linear_path(carry.operands[1], param) or {}
        summed = [site.operands[port] for site, linear in path.items() for port in linear]
        if param not in summed or len(self.sites.ports[param]) != 2 or not any(map(self.is_term, summed)):
            return
        for site, linear in (path | {carry: (0, 1)}).items():
            code = None if site.is_link else resized(site.op, [value.type for value in site.values])
            self.piecewise[site] = Piecewise([None] * len(site.values), ReduceOp.SUM, code, linear)
            self.made.update(dict.fromkeys(site.results))

    def _linear_path(self, value: Value, param: Value) -> dict[Site, Sequence[int]] | None:
        """Returns the sites through which `param` or terms reach only `value`, each with its linear operands."""
        if value is param or self.is_term(value):
            return {}
        site = self.sites.producers.get(value)
        if site is None or site in self.piecewise or len(self.sites.ports[value]) != 2:
            return None
        rule = self.sites.rule(site)
        passes_out = site.is_link and len(site.operands) == 1 and value in site.op.results
        for group in [[0]] if passes_out else rule.linear if rule else ():
            paths = [path for port in group if (path := self._linear_path(site.operands[port], param)) is not None]
            if paths:
                return {site: group} | {other: ports for path in paths for other, ports in path.items()}
        return None

    def _closes(self, site: Site, port: int) -> bool:
        """Returns whether a site needs more of an operand than one trip makes."""
        value, piecewise = site.operands[port], self.piecewise.get(site)
        if value not in self.made or piecewise is None:
            return value in self.made
        if port in piecewise.linear:
            return not self.is_term(value)
        return piecewise.cuts[port] is None or piecewise.cuts[port] != self.made[value]

    def _find_levels(self) -> None:
        """Sweeps backward, counting the closings that follow each value. Carries may take several sweeps to settle."""
        uses = [
            (site.results, value, self._closes(site, port))
            for site in self.sites.all
            for port, value in enumerate(site.operands)
        ]
        uses += [([], result, result in self.made) for result in self.sites.region.results]
        closed = {value for _, value, is_closed in uses if is_closed}
        self.closing = {value: 0 for site in reversed(self.sites.all) for value in site.results if value in closed}
        has_changed = True
        while has_changed:
            has_changed = False
            for results, value, is_closed in reversed(uses):
                level = max([self.needed_at[result] for result in results], default=0) + is_closed
                if is_closed:
                    self.closing[value] = max(self.closing[value], level)
                if level > self.needed_at[value]:
                    self.needed_at[value], has_changed = level, True
                if is_closed and level > len(closed):
                    raise self._circular(value)

    def _circular(self, value: Value) -> PassDoesNotApply:
        site = self.sites.producers[value]
        return PassDoesNotApply(
            f"the {value.type} from {site.op.source} is needed whole inside the loop at {site.outermost.source}, whose "
            "next iteration depends on it, as with batch normalization in a scan over layers"
        )
