# W3942 (open). `REVERT TABLE` can bring back an older table, and lose the one just dropped

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with f0b8e68ac. L4007 shows the same.
