# The scheduler
