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

derive.py         says what becomes of each leaf. Start here; it calls the modules below
init_graph.py     traces `init` to a graph in which nothing is merged or moved
substitution.py   puts the loaded values into that graph
forms.py          finds the values that hold the same numbers but for rounding
copies.py         decides which of those are copies of a loaded leaf, and which may be accidents
lineage.py        finds the leaves that are left with the random numbers of a loaded one
outside.py        finds the leaves that cannot follow from a weight which was drawn outside JAX
"""

from meshcut.frontend.derivation.derive import Derivation
from meshcut.frontend.derivation.init_graph import InitGraph, trace_init
