# B5680. A deleted statement that the schema had outdated held up a repair

- **Found by** the model that made [tables keep their statements](../tables-as-versions.md), in reading that change. No release had it.
- **How it showed.** The rows of an `INSERT ... SELECT *` were all deleted, the schema gained a column, and the table was filled again. `REPAIR TABLES` and every refresh were then refused.
- **Cause.** The dead statement was bound again, under a schema that gave it other columns.
- **Fix.** It is passed over unless it or a later `DELETE` may have another source or day, since its verdict holds under any schema.
- **Test.** `refreshed_tables::a_deleted_statement_that_the_schema_has_outdated_holds_up_no_refresh`.
