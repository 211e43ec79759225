"""The agent's half of the control protocol: one machine's processes, and their progress through a generation."""
