# W3948 (open). A nested union spares `1 / 0`, where PostgreSQL fails

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with the fix of B3781.
