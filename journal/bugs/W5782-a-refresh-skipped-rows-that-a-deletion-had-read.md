# W5782. A refresh skipped rows that a deletion had read

- **Found by** a model that tested the new saved tables.
- **How it showed.** An excluded patient came back. The exclusion was a `DELETE` with a subquery on its own table, whose rows a later `DELETE` had all taken. 0.4.0 gave no rows.
- **Cause.** A refresh passed over wholly deleted statements, unless a later `INSERT` had read them.
- **Fix.** It passes over none that is followed by a deletion whose subquery names the table, or reads any other. A first try also counted `t.list` as a read, which brought B5680 back.
- **Test.** `refreshed_tables::a_refresh_repeats_deleted_rows_that_a_deletion_has_read`.
