"""The tensors and numbers that traced PyTorch code sees, and the graph of JAX calls that stands behind them."""
