# S3962 (open). A list that was interrupted, and withdrawn before any listing, is lost unnoticed in a restore

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** No machine has a receipt for it. It was shown on a branch that was never merged, and probably holds for 2fc72f49 too.
