# B3944 (open). Plain timestamps of a saved table are refused outside UTC

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** It came with the fix of W3901.
