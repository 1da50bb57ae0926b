# S3933 (open). Advice from listed receipts brings a withdrawn patient back

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3930.
