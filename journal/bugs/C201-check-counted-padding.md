# C201. A `CHECK` counted the spaces after a `CHAR(n)`

**How it showed.** `CHECK (c <> 'no')` let `no ` into a `CHAR(3)`, where queries then found it equal to `'no'`.

**Cause.** The uploader compared all texts by their bytes.

**Fix.** Spaces at the end do not count if either side is a `CHAR(n)`.

**Test.** `an_upload_stores_what_copy_stores_or_is_refused` in `client/src/files/against_copy.rs`.
