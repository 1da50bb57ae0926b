# W3946 (open). A saved `DATE_TRUNC` that is read in another time zone is a day off

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** A table does not note the zone in which it was filled. W4010 shows the same.
