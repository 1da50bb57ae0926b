# B3953 (open). Self-service masks the counts of some saved ATLAS cohorts

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with 55d86e475. Window sums of flags that only number episodes need no check.
