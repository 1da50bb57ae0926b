# B3950 (open). Self-service masks the console's comparison if a few patients enter twice

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with 55d86e475. `FIRST_VALUE` for the exit was found to fix it.
