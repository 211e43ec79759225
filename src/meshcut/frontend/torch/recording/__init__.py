"""Records a job's `make`, steps and evaluations, and checks each later step against those recordings."""
