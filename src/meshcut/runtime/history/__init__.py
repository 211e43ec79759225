"""What a run records about itself: events, status and timelines."""
