"""Runs eager PyTorch code on symbolic tensors, cut off from the world outside its variables."""
