# W2226 (open in part). Views and `INSERT` compared no types, and other small differences

- **Found by.** A model that followed up the reviews' leads.
- **How it showed.** A replaced view changed a type under another. An integer column took a Boolean. `SET LOCAL statement_timeout` was ignored, a held cursor outlived its rollback, and a prepared `INSERT` could not be executed. The table `Ärzte` could be made and not read.
- **Cause.** Each case was left out of its statement's code.
- **Fix.** The first five are now as in PostgreSQL. `CREATE TABLE` refuses the names that queries refuse. An integer column refuses constants that are too large. Still open: a `SMALLINT` column takes 50000 from the network's rows, exactly, since no cast of a column overflows. `EXP(-740::float8)` is an error.
- **Test.** `postgres::types_local_settings_held_cursors_and_names_are_as_in_postgresql`, `transactions::known_issue_a_smallint_column_takes_a_larger_number_from_a_query`.
