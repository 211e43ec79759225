import os
import sys

import jax

from meshcut.passes.faults import STRICT_VARIABLE
from tests.fuzz.exactness.judge import draw, judge
from tests.fuzz.exactness.tables import Table, judge_table

os.environ[STRICT_VARIABLE] = "1"
jax.config.update("jax_num_cpu_devices", 3)
for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
    try:
        print(seed, *judge(draw(seed)), sep="; ", flush=True)
        print(seed, "rows updated" if judge_table(Table.drawn(seed)) else "table as written", sep="; ", flush=True)
    except Exception as error:
        print(seed, "FAILED", type(error).__name__, " ".join(str(error).split())[:200], draw(seed), flush=True)
    jax.clear_caches()
