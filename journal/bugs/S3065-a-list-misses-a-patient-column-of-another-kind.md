# S3065. A list missed a new patient column of another kind

**Found by** a model's test of the fixes of lists.

**How it showed.** A new table named its patients by a text, and the old ones by a number. A withdrawn patient was in the new table, though the upload said otherwise.

**Cause.** Such a schema has no one list of patients.

**Fix.** That change of schema is refused. B2020's file names the test.
