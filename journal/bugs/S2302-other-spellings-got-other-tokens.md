# S2302. One identifier had several tokens

**Found by** a model's review of hospitals' files.

**How it showed.** A patient whose number was listed with a no-break space, or uploaded with `.00`, was not withdrawn.

**Cause.** Anything was hashed but `.0`, an exponent and a mark for NULL.

**Fix.** Invisible characters, formatted numbers, a spreadsheet's quotes and decomposed letters are refused. No token changes, and `--exact-identifiers` reaches those that are stored.

**Test.** `no_other_spelling_of_an_identifier_gets_a_token_unasked` in `client/src/token.rs`.
