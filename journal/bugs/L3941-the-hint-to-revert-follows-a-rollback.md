# L3941 (open). The hint to `REVERT TABLE` also follows a `DROP` that was rolled back, and following it removes the last `INSERT`

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with f0b8e68ac.
