"""What researchers call from Python."""
