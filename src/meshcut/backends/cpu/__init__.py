"""The default engine on CPUs: one XLA executable whose collectives call our own transport."""
