"""Members whose devices are copied, restored and killed while they pay a request."""
