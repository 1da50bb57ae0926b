# W4009. `REFRESH TABLE` onto an older snapshot narrowed a `BIGINT`

- **Found by** a model's test of 2fc72f49.
- **How it showed.** `SUM(x) / COUNT(*)` of the same rows went from 1.5 to 1.
- **Cause.** A refresh noted a part's new type only if that was `bigint`, so nothing cast a narrower one.
- **Fix.** It notes every part's present type, and the definition casts each that is not its column's.
- **Test.** `refreshed_tables::a_refresh_onto_an_older_snapshot_keeps_a_wide_column`.
