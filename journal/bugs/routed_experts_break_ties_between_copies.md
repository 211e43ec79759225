# Copies of a row got different bits

**Found by** an independent test of the rewrites.

**How it showed.** A `top_k` after routed experts picked 77 of 512 tokens otherwise than one device.

**Cause.** An expert's first rows and its other rows went through matmuls of different shapes, and so did each round of the all-to-all. XLA may sum those in different orders.
Attention had the same mistake twice: the loop's last span was shorter, and both kernels took the masked blocks of a row with no key last, in an order that depended on the row's place.

**Fix.** All of an expert block's rows go through tiles of one shape, in every round. Attention's last span overlaps the one before it, and a block of queries whose masked keys count begins again with all keys in order.
Not routing where rows are ranked later would have missed a ranking that the caller makes.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "copies at a busy expert", "copies in the last span", "copies that see no key".

**Cost.** Five experts on 4,096 rows took 183 to 221 ms with their gradients under XLA on a busy CPU, against 170 to 205 ms. CPU workers and TPUs use other code.
A GPU now makes about two trips of a loop for each of its experts, where it ran one batched matmul. That was not timed, and may take several times as long for many small experts.
