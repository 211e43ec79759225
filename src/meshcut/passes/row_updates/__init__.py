"""Updates only those rows of a table that a step has looked up, where the graph shows that the others stay as they are.

gradients.py finds each table's gradient and all that is computed from it, idle_rows.py proves what becomes of a row
whose gradient is zero, and rewrite.py writes the new code.
"""

from meshcut.passes.row_updates.rewrite import UpdateRows

__all__ = ["UpdateRows"]
