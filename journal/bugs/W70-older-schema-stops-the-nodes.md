# W70: a schema that an earlier release took stopped the nodes

**How it showed.** A network whose DDL had `INSERT ... LIMIT`, `ON CONFLICT DO UPDATE`, or a cast such as `'a'::name` in an `INSERT` or a `CHECK` did not start after the upgrade.

**Cause.** Those were once ignored, and are now refused. But every node parses the recorded DDL again.

**Fix.** What the earlier release took still parses, and `check_declarations` refuses it in a new schema. A `CHECK` keeps the meaning by which the stored rows were checked.
The rows of a public table are then unknown, and a query that reads it is refused.

**Test.** `what_an_earlier_release_took_still_loads_and_is_refused_in_a_new_schema` in `schema/tests/ddl.rs`, and `a_public_table_whose_rows_are_not_known_cannot_be_read` in `judge/tests/planner.rs`.

**Cost.** Such a table cannot be read until the operators sign a schema without the clause.
