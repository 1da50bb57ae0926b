# W5567. A control character before a `CHAR`'s padding was stored

- **Found by** a model's test of the fixes of the readers.
- **How it showed.** `0389`, U+001F and three spaces matched no `'0389'`.
- **Cause.** Guards were looked for only at the very end.
- **Fix.** A `CHAR(n)` is judged without its padding.
- **Test.** `the_padding_of_a_char_hides_no_guard`.
