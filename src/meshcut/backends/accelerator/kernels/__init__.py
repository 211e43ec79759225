"""The kernels that replace plain operations on GPUs.

chosen.py             gives each operation the kernel that its plan counts on
trials.py             compares those kernels with plain operations, on a real GPU and before a run's first step
cudnn_attention.py    attention by NVIDIA's library
hopper_attention.py   Meshcut's own attention, in the frame of hopper_sweep.py, over the blocks of hopper_blocks.py
grouped.py            the matmuls of experts, each on its own rows
"""
