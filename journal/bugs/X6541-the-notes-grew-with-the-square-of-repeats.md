# X6541. The notes grew with the square of a table's repeated `DELETE` and `INSERT`

- **Found by** a model that tested the new saved tables. Those of 0.4.0 grow by 1 kB a time.
- **How it showed.** A script deletes a cohort's rows and inserts them again from a view. After 200 repeats `views.json` had 17.6 MB, and each statement took seconds to read it.
- **Cause.** A table keeps statements whose rows are all deleted, since a refresh on changed sources can give them rows again. Each `DELETE` keeps a copy of them all for `REVERT TABLE`, and the bound on that way back counted only the table's text.
- **Fix.** Beyond the four newest versions, those copies may take 250 kB (`proxy/src/tables/revert.rs`).
- **What stays.** The statements themselves grow by 1 kB a time, and a refresh plans each again. `TRUNCATE` forgets them.
- **Test.** `the_notes_do_not_grow_with_the_square_of_repeated_deletions` in `trefoil/tests/dropped_tables.rs`.
