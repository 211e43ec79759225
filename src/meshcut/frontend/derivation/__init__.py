"""Works out from the graph of `init` what else must change when some leaves of the state are loaded from files.

    def init(key):                                        with "params" loaded:
        w = normal(key)
        params = w.astype(bfloat16)                       loaded
        return dict(params=params,
                    master=w,                             what `params` was rounded from, so it is loaded too
                    ema=params.astype(float32),           computed again, from the loaded value
                    mu=zeros_like(params))                left as `init` made it

`init` itself stays as it is, and so do the program's hash and its plan. A further function, `derive`, runs after it and
after the loading. It takes the state, and returns it with the derived leaves computed again.

init_graph.py   traces `init` to a graph in which nothing is merged or moved
derive.py       puts the loaded values into that graph
copies.py       relates the leaves that are constants, where the graph shows nothing
lineage.py      finds the leaves that are left with the random numbers of a loaded one
"""

from meshcut.frontend.derivation.derive import Derivation
from meshcut.frontend.derivation.init_graph import InitGraph, trace_init

__all__ = ["Derivation", "InitGraph", "trace_init"]
