"""`meshcut.open`, which lets a researcher's own loop drive a run whose state stays on the workers."""
