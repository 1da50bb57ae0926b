# C335. An OMOP vocabulary kept a stray quote

**How it showed.** With commas, `1, "E11"` gave a code with its quotes, which `COPY` drops. A carriage return inside a line could cut a row in two.

**Cause.** Python's strict reading allows both.

**Fix.** Both refuse the file, as they refuse an upload.

**Test.** `a_vocabulary_with_a_stray_quote_or_line_break_is_refused` in `trefoil/tests/omop.rs`.
