# S5361. Row numbers in a list of one column were hashed with the identifiers

- **Found by** a model's test of hospitals' files.
- **How it showed.** Lines such as `1;100234` from R's `write.table` withdrew nobody.
- **Cause.** A header of one column shows no delimiter, so each line was one field.
- **Fix.** Such a file is refused if its lines begin with rising numbers, or only some have a `;` or a `|`.
- **Test.** `a_line_with_more_than_its_identifier_is_refused`.
