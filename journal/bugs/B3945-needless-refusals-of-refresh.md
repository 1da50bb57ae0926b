# B3945 (open). `REFRESH TABLE` is refused without need

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with the fixes of saved tables' types.
