# C9. Stray quotes changed a text, or swallowed a row

**How it showed.** `"say "hi" now"` was stored as `say hi" now"`, and a file of three rows as two.

**Cause.** The reader asked only for an even number of quotes.

**Fix.** It follows each field's quoting byte by byte. Text after a closing quote, a quote in an unquoted field, and a carriage return outside quotes
that is not the file's end of line are refused.

**Test.** `a_stray_quote_or_return_refuses_the_file` in `client/src/files/tests.rs`.
