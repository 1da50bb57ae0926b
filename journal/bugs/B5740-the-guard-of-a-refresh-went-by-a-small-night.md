# B5740. The guard of a refresh went by a small night

- **Found by** a model that tested that guard.
- **How it showed.** After the first load had been corrected by `--replaces`, a refresh of 30 rows superseded 1,010.
- **Cause.** The guard compared with the oldest live batch, and a replacement is added last.
- **Fix.** It compares with the largest.
- **Test.** `a_refresh_with_under_half_of_a_table_needs_its_count_of_rows`.
