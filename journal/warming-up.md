# Warming up
