# B3932 (open). Listed receipts give wrong advice after a restore

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3930.
