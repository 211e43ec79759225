"""Makes a PyTorch job's batches, and carries them to its step."""
