"""Several machines on one: each has its own network, disk and clocks, and all of it lives in throwaway namespaces."""
