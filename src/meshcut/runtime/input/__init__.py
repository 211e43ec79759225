"""How batches get from the job's code to the workers. feeder.py makes them, and batches.py holds them."""
