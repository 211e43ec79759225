"""What the `train` and `agent` commands do: compile, start the other processes, and watch them."""
