"""What Meshcut asks of the operating system."""
