# W3261. `--backslashes escape` stores pandas' missing texts as empty texts

**Found by** a model's test of the fixes of hospitals' files.

**How it shows.** pandas writes escapes, and an empty field for NULL. With that option the upload exits 0, and stores `''`.

**Cause.** W3122's fix reads such a file as `COPY` does.

**Open.** The manual names `--null ''`, which gives the right rows. A file with empty texts and no `\N` should be refused until an option says which is meant.
