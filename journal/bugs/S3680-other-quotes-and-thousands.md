# S3680. A curly apostrophe gave another token

- **Found by** a model's test of hospitals' files.
- **How it showed.** A list had `O’NEIL`, `1 234 567` and `2'345'678`. The patients were reported as erased, and were still counted.
- **Cause.** S2302's fix knew other spaces and dashes, but no other quotes, and only commas and points between thousands.
- **Fix.** Both are now in doubt, and need `--exact-identifiers`. No token changes.
- **Test.** `no_other_spelling_of_an_identifier_gets_a_token_unasked`.
