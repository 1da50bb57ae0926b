# S3952 (open). Another condition with a `LEFT JOIN` drops one patient's row unmasked

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3951.
