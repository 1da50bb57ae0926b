# B5568. Ordinary keys and a short file in GBK were refused

- **Found by** a model's test of the fixes of the readers.
- **How it showed.** A key `µg`, a key `250.00` beside `042`, and a file whose only Chinese text was 女 exited 2.
- **Cause.** The fixes of S5351 and S5352 were too strict.
- **Fix.** A key needs only NFC, and plain digits in its column show that no format has added decimals. In an encoding of several bytes, a lone letter of UTF-8 is no evidence. A file whose only numeric key is `250.00` still needs `--exact-identifiers`.
- **Test.** `ordinary_keys_and_short_texts_of_two_bytes_are_taken`.
