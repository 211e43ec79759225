"""Passes rewrite a single-device graph into an equivalent one, before the planner chooses its shardings."""
