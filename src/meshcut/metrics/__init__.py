"""The kinds of metric that a step can return, and how those of several batches combine."""
