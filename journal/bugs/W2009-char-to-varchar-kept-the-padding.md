# W2009. A change from CHAR(n) to VARCHAR(n) changed answers

**Found by** a model's review of files, of the ledger and of operations.

**How it showed.** `code = 'E11'` counted 3 rows before the change, and none after it.

**Cause.** Neither the list of changes nor the conversion looked at `is_padded`.

**Fix.** The conversion trims, and sorts the table again if the column is in its index. The other direction is refused: it can make two keys one, and after a change there and back a timeline would differ from its raw batches.

**Test.** `padding_counts_in_no_key_and_goes_when_a_char_becomes_a_varchar`.
