# S3951 (open). A condition with a `LEFT JOIN` drops one patient's row unmasked

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The policy lists the constructs that drop rows, and lacks this one. S4011 shows the same.
