# S2003. Lists missed a padded CHAR(n) key

**Found by** a model's review of files, of the ledger and of operations.

**How it showed.** Lists, updates and deletions exited 0 and took nothing out, if row and entry had unequal padding.

**Cause.** Keys were matched byte by byte.

**Fix.** Merges and rewrites trim both sides on shares. See [the design](../standing-lists.md).

**Test.** `a_list_matches_a_char_however_either_is_padded`, `padding_counts_in_no_key_and_goes_when_a_char_becomes_a_varchar`.
