"""Counts a model's flops as other trainers do for their MFU, from the step as the user wrote it and not from a plan.

    counting.py         the count: each matmul and convolution once, and none of the optimizer's
    visible_keys.py     finds plain attention, and the share of its scores that the masks allow
    active_experts.py   finds the share of each matmul that the tokens' choices of experts need

Whatever cannot be shown to be idle is counted. The count only feeds reports, and changes no plan.
"""

from meshcut.compiler.model_flops.counting import ModelFlops, model_flops
