"""The code that runs inside a worker process, which stands for one device.

`train_loop` is the main thread of a training worker. It gets its state from `state_loader`, saves through `snapshot`,
looks for NaNs with `nan_count`, and talks to its agent through `agent_link`. `participant` is the part of it that a
`LocalPool` needs too.
"""
