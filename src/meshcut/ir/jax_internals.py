"""The one place that imports JAX's private modules, so that a JAX upgrade has one file to check."""
