"""Explains a plan to the user: where its shardings came from, what it holds and sends, and what would improve it."""
