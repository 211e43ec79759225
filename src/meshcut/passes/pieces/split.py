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
from collections.abc import Container, Iterable, Iterator

from meshcut.ir import Value
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.operation import Piecewise
from meshcut.passes.pieces.sites import Site, Sites


class Split:
    """The sites that are computed piece by piece, and the loops that do it.

    Loops are numbered by their *level*, which counts down to 0 for the last one.
    """

    def __init__(
        self, sites: Sites, trips: int, seeds: Iterable[tuple[Value, int]], members: Container[Site] | None = None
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
        self._spread([(value, Cut(dim, trips)) for value, dim in seeds], members)
        self._find_levels()

    @property
    def levels(self) -> list[int]:
        """The loops' levels, in the order in which they run."""
        return sorted(set(self.closing.values()), reverse=True)

    def closed_by(self, level: int) -> list[Value]:
        """Returns the values that one loop closes, in program order."""
        return [value for value in reversed(self.closing) if self.closing[value] == level]

    def uses(self, site: Site) -> Iterator[tuple[Value, Cut | None]]:
        """Yields each operand of a site, with the cut in which the site reads it."""
        cuts = self.piecewise[site].cuts if site in self.piecewise else [None] * len(site.operands)
        return zip(site.operands, cuts, strict=False)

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

    def _find_levels(self) -> None:
        """Sweeps backward, counting the closings that follow each value. Carries may take several sweeps to settle."""
        uses = [(site.results, *use) for site in self.sites.all for use in self.uses(site)]
        uses += [([], result, None) for result in self.sites.region.results]
        closes = [value in self.made and (cut is None or cut != self.made[value]) for _, value, cut in uses]
        closed = {value for (_, value, _), is_closed in zip(uses, closes, strict=True) if is_closed}
        self.closing = {value: 0 for site in reversed(self.sites.all) for value in site.results if value in closed}
        has_changed = True
        while has_changed:
            has_changed = False
            for (results, value, _), is_closed in zip(reversed(uses), reversed(closes), strict=True):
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
