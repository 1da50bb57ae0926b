# B3763. A missing bucket was reported as a lack of privileges

- **Found by** a model's test of the operators' tools.
- **How it showed.** A store's bucket was gone, and the error said "403 Forbidden".
- **Cause.** The fix of B2618 changed that 404 into a 403, so that it would not pass for a missing file.
- **Fix.** It is an error of its own, "the bucket does not exist", which still counts as an outage and not as damage.
- **Test.** `a_missing_bucket_does_not_pass_for_a_missing_file`.
