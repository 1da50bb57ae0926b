# B3185. After `finalize`, one lost batch can block every hospital

**Found by** a model's test of the fixes of keys.

**How it shows.** If an old correction names a `CHAR(n)` key, all uploads and lists exit 3 until the batch is sent again.

**Cause.** S3062's fix makes the first entry of format 3 a merge anew.

**Open.** No fix was tried. The changelog gives the step. `finalize` could refuse while a batch is lost.
