# W2226 (open in part). Views and `INSERT` compared no types, and other small differences

- **Found by.** A model that followed up the reviews' leads.
- **How it showed.** A replaced view changed a type under another. An integer column took a Boolean. `SET LOCAL statement_timeout` was ignored, a held cursor outlived its rollback, and a prepared `INSERT` could not be executed. The table `Ärzte` could be made and not read.
- **Cause.** Each case was left out of its statement's code.
- **Fix.** The first five are now as in PostgreSQL. `CREATE TABLE` refuses the names that queries refuse. An integer column refuses constants that are too large. Still open: a `SMALLINT` column takes 50000 from the network's rows, exactly, since no cast of a column overflows. `EXP(-740::float8)` is an error.
- **Why the column stays so.** An `INSERT` computes nothing. To ask first, and insert only then, would show the parties a bit of the rows ([S3710](S3710-a-second-query-told-of-the-first-answer.md)).
  A filter that fails on such a row was tried in a table's text. Under the open policy it gives the error, though only at each later query. Self-service then refuses to read the table, even if all its numbers fit.
  It must: one patient's value would decide between an answer and an error ([S10](S10-one-row-raised-an-error.md)). A table's text serves under every policy and study, so it got no filter.
- **Why `EXP` stays so.** A circuit holds a float as a fraction, and `EXP` keeps the digits of exponents down to -200. Down to -745 each `EXP` would be 786 bits wider, and its unit beyond the 1,000 bits that arithmetic takes.
  Below -708 a float also loses digits: in PostgreSQL, `EXP(-740)` equals `EXP(-740.001)`. Without that rounding a wider range would turn the error into a wrong answer. It was not built.
- **Test.** `postgres::types_local_settings_held_cursors_and_names_are_as_in_postgresql`, `transactions::known_issue_a_smallint_column_takes_a_larger_number_from_a_query`, `known_issue_a_tiny_exponential_is_an_error`.
