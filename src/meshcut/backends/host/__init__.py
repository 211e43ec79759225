"""XLA's CPU platform as jaxlib ships it, with none of Meshcut's C++. Both backends build on this package."""
