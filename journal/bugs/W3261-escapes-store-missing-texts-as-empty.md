# W3261. `--backslashes escape` stores pandas' missing texts as empty texts

**Found by** a model's test of the fixes of hospitals' files.

**How it showed.** pandas writes escapes, and an empty field for NULL. With that option the upload exits 0, and stores `''`.

**Cause.** W3122's fix reads such a file as `COPY` does.

**Fix.** A file with an empty text and no `\N` is refused until an option says what NULL is.

**Test.** `an_empty_text_among_escapes_needs_a_sign_of_what_null_is`.
