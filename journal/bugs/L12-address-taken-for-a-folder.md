# L12. An address that did not parse became a folder

**How it showed.** With `s3://`, or a `/` in the secret, shares were acknowledged in a local folder whose name held the secret, and an error showed
that name to a hospital.

**Cause.** Whatever was no HTTP URL was a folder, and a secret was not decoded.

**Fix.** A location with a colon that does not begin with `/` or `.` must be a valid address (`store/src/location.rs`). It is refused when the
settings are made and when a node starts, in words that do not repeat it. `%2F` is decoded.

**Test.** `what_looks_like_an_address_is_no_folder` in `store/src/location.rs`.

**Cost.** A relative folder with a colon in its name must be written with `./`.
