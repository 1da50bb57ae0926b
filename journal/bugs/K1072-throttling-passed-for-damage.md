# K1072. Throttling passed for damage

**How it showed.** With 503 on `timelines/` alone, sound objects were fetched again from the other parties. A record or a result would have been given up on the same ground.

**Cause.** Any failed read counted as damage if a probe under another prefix succeeded.

**Fix.** A read that the server puts off, refuses or does not answer says nothing of the object. One function decides that for shares and for files.

**Test.** `a_file_that_is_throttled_or_forbidden_is_not_damaged`.
