# W3122. `--backslashes escape` misread the text format

**Found by** a model's test of hospitals' tools.

**How it showed.** Empty texts became NULL, and a text in quotes lost them.

**Cause.** The option read escapes, and kept the rules of CSV for NULL and for quotes.

**Fix.** Under it `\N` is NULL and an empty text is empty. A leading quote is refused, unless `--no-quoting` or quotes in the header settle its meaning.

**Test.** `the_text_format_keeps_empty_texts_and_loses_no_quotes` in `client/src/files/dialect_tests/readings.rs`.
