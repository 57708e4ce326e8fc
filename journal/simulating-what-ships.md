# Simulating what ships
