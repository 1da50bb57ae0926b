# W5362. A control character before a code was stored

- **Found by** a model's test of hospitals' files.
- **How it showed.** The bytes `1F 30 33 38 39` were stored, and matched no `'0389'`.
- **Cause.** Invisible guards were a list of a dozen characters.
- **Fix.** They are Unicode's classes of control, format and ignorable characters, and any odd space at the start. A guard within another is found too.
- **Test.** `no_character_that_shows_nothing_is_stored_with_a_code_unasked`.
