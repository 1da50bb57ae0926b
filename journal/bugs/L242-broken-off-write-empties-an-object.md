# L242. A write to S3 that was broken off emptied an object that had been stored

**How it showed.** By attacking the fix of [X210](X210-one-lost-request-stalls-a-start.md). The head of a write reached SeaweedFS, and its body did not. The second copy was stored, the caller was told so, and the first
was broken off. The server then replaced the object with an empty one. That could befall a share, an entry or a record, and also follow any retry.

**Cause.** SeaweedFS takes a body of which no byte has come for an empty one, whatever length was announced. Writes had no checksum.

**Fix.** Each write has a CRC-64, and the server refuses a body that does not match.

**Test.** `a_write_that_is_broken_off_does_not_empty_what_its_second_copy_has_stored` in `store/tests/conformance.rs`, with a real SeaweedFS.

**Cost.** One more pass over what is written to S3. For a server that refuses CRC-64, set `AWS_CHECKSUM_ALGORITHM=sha256`.
