"""Rewrites chosen `if`s of a file, so that both of their branches can run. selection.py then selects the results.

    if TEST:            if B.begin(site, TEST, ...):
        x = 1               x = 1
    else:               if B.switch(site):
        x = 2               x = 2
                        B.end(site)

A branch that returns takes the rest of its function into the other one. For a test that Python can decide, the
rewritten code does what the original does.
"""

import ast
import copy
import itertools
import linecache
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from types import CodeType
from typing import Any

from meshcut.support.objects import nested_code

HELPER = "__meshcut_branches__"
"""The builtin that the rewritten code calls, which is `B` above."""
RESULT = "the result"
_SCOPES = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.ClassDef)
_SUSPENDING = (ast.Yield, ast.YieldFrom, ast.Await, ast.AsyncFor, ast.AsyncWith)
"""These run other code in the middle of a branch. Any other way out of one leaves it open, which is refused."""
_ARITHMETIC = (
    *(ast.Expr, ast.Assign, ast.AugAssign, ast.If, ast.IfExp, ast.Pass, ast.Name, ast.Constant, ast.Tuple, ast.Call),
    *(ast.BinOp, ast.UnaryOp, ast.BoolOp, ast.Compare, ast.Subscript, ast.Slice, ast.keyword, ast.expr_context),
    *(ast.operator, ast.unaryop, ast.boolop, ast.cmpop),
)


@lru_cache(64)
def rewritten(file: str, source: str, lines: frozenset[int]) -> dict[CodeType, CodeType]:
    """Returns new code for each function of a file that has a test on one of these lines, by the original's code."""
    try:
        modules = [compile(x, file, "exec", dont_inherit=True) for x in (source, _Rewriter(lines).of(source))]
    except SyntaxError:
        return {}
    old, new = ([((x.co_qualname, x.co_firstlineno), x) for x in nested_code(each)] for each in modules)
    counts, found = Counter(key for key, _ in old), dict(new)
    pairs = ((code, found.get(key, code)) for key, code in old[1:] if counts[key] == 1)
    return {code: other for code, other in pairs if code != other and code.co_freevars == other.co_freevars}


def source_of(file: str) -> str:
    """Returns a file's text. Code that was compiled from another text has no entry in `rewritten`."""
    return "".join(linecache.getlines(file))


def tests_beside(source: str, line: int) -> set[int]:
    """Returns the lines of the conditional expressions in the function around a line."""
    functions = (x for x in ast.walk(ast.parse(source)) if isinstance(x, ast.FunctionDef) and line in _lines(x))
    return {x.test.lineno for each in functions for x in ast.walk(each) if isinstance(x, ast.IfExp)}


class _Rewriter(ast.NodeTransformer):
    def __init__(self, lines: Collection[int]) -> None:
        self._lines, self._sites = lines, itertools.count()
        self._function: ast.AST = ast.Pass()

    def of(self, source: str) -> ast.Module:
        module: ast.Module = ast.fix_missing_locations(self.visit(ast.parse(source)))
        return module

    def _is_chosen(self, node: Any) -> bool:
        is_named = isinstance(node, ast.If | ast.IfExp) and any(line in self._lines for line in _lines(node.test))
        return is_named and not any(isinstance(each, _SUSPENDING) for each in _in_scope([node]))

    def visit_FunctionDef(self, node: ast.FunctionDef) -> Any:
        if any(self._is_chosen(each) and _returns(each) for each in _in_scope(node.body)):
            node.body = [*_with_one_exit(node.body), ast.copy_location(ast.Return(_load(RESULT)), node.body[-1])]
        outer, self._function = self._function, copy.deepcopy(node)
        self.generic_visit(node)
        self._function = outer
        return node

    def visit_IfExp(self, node: ast.IfExp) -> Any:
        is_chosen, used = self._is_chosen(node), _operands([node.body, node.orelse])
        self.generic_visit(node)
        return self._choice(node.test, node.body, node.orelse, used, node) if is_chosen else node

    def visit_If(self, node: ast.If) -> Any:
        if not self._is_chosen(node):
            return self.generic_visit(node)
        arms, site = [*node.body, *node.orelse], next(self._sites)
        elsewhere = _mentions([self._function]) - _mentions(arms)
        private = tuple(x for x in _mentions(arms) if x not in elsewhere and x != RESULT)
        used = _operands(arms)
        self.generic_visit(node)
        first = ast.If(_call("begin", site, self._decided(node.test), used, private), node.body, [])
        second = ast.If(_call("switch", site), node.orelse or [ast.Pass()], [])
        return [ast.copy_location(each, node.test) for each in (first, second, ast.Expr(_call("end", site)))]

    def _choice(self, test: ast.expr, one: ast.expr, other: ast.expr, used: Any, at: ast.AST) -> ast.expr:
        site, none = next(self._sites), ast.Constant(None)
        first = ast.IfExp(_call("begin", site, self._decided(test), used, ()), one, none)
        return ast.copy_location(_call("end", site, first, ast.IfExp(_call("switch", site), other, none)), at)

    def _decided(self, test: ast.expr) -> ast.expr:
        """Returns a test whose `and`, `or`, `not` and `a < x < b` are selections too."""
        true, false = ast.Constant(True), ast.Constant(False)
        if isinstance(test, ast.UnaryOp) and isinstance(test.op, ast.Not):
            return self._choice(test.operand, false, true, (), test)
        if isinstance(test, ast.Compare) and len(test.ops) == 2 and isinstance(test.comparators[0], ast.Name):
            middle, last = test.comparators
            halves = ast.Compare(test.left, test.ops[:1], [middle]), ast.Compare(middle, test.ops[1:], [last])
            test = ast.copy_location(ast.BoolOp(ast.And(), list(halves)), test)
        if not isinstance(test, ast.BoolOp):
            return test
        first, *others = test.values
        following = ast.copy_location(ast.BoolOp(test.op, others), test) if others[1:] else others[0]
        used, rest = _operands(others), self._choice(following, true, false, (), test)
        one, other = (rest, false) if isinstance(test.op, ast.And) else (true, rest)
        return self._choice(first, one, other, used, test)


def _with_one_exit(body: Sequence[ast.stmt]) -> list[ast.stmt]:
    """Returns statements that assign a function's result in place of returning it, wherever that is the last thing."""
    for at, statement in enumerate(body):
        rest = body[at + 1 :]
        if isinstance(statement, ast.Return):
            assignment = ast.Assign([ast.Name(RESULT, ast.Store())], statement.value or ast.Constant(None))
            return [*body[:at], ast.copy_location(assignment, statement)]
        if isinstance(statement, ast.If) and _returns(statement):
            statement.body = _with_one_exit([*statement.body, *copy.deepcopy(rest)])
            statement.orelse = _with_one_exit([*statement.orelse, *rest])
            return list(body[: at + 1])
    return [*body, ast.Assign([ast.Name(RESULT, ast.Store())], ast.Constant(None))]


def _in_scope(nodes: Sequence[ast.AST]) -> Iterator[ast.AST]:
    """Yields some nodes and all inside them, but for the insides of inner functions."""
    for node in nodes:
        yield node
        if not isinstance(node, _SCOPES):
            yield from _in_scope(list(ast.iter_child_nodes(node)))


def _returns(node: ast.AST) -> bool:
    return any(isinstance(each, ast.Return) for each in _in_scope([node]))


def _mentions(nodes: Sequence[ast.AST]) -> Counter[str]:
    """Counts the uses of each variable."""
    found = [x for node in nodes for x in ast.walk(node)]
    declared = (name for x in found if isinstance(x, ast.Global | ast.Nonlocal) for name in x.names)
    return Counter([*(x.id for x in found if isinstance(x, ast.Name)), *declared])


def _operands(nodes: Sequence[ast.AST]) -> tuple[str, ...] | None:
    """Returns the variables of code that is only arithmetic, calls and assignments to variables, and else None."""
    others = (x for node in nodes for x in ast.walk(node) if not isinstance(x, _ARITHMETIC))
    is_plain = all(isinstance(x, ast.Attribute) and isinstance(x.ctx, ast.Load) for x in others)
    return tuple(_mentions(nodes)) if is_plain else None


def _lines(node: Any) -> range:
    return range(node.lineno, node.end_lineno + 1)


def _load(name: str) -> ast.Name:
    return ast.Name(name, ast.Load())


def _call(method: str, *arguments: Any) -> ast.Call:
    nodes = [each if isinstance(each, ast.expr) else ast.Constant(each) for each in arguments]
    return ast.Call(ast.Attribute(_load(HELPER), method, ast.Load()), nodes, [])
