"""What runs inside a worker process. trainer.py has the training loop, and caller.py runs plain functions."""
