# S3. A later declaration held for a spelling, not for a column

**How it showed.** On a retained snapshot, `FROM labs AS l (who, second) WHERE second` read a column that had since become sensitive. And a change
that declared nothing made good queries fail there.

**Cause.** The text was parsed again under the newest schema, where it meant something else, or nothing.

**Fix.** The check parses under the snapshot's schema, and gives each column and table the stricter of its declarations (`Schema::restricted_by`).
Only some parties may have the later schema, so it cannot change the plan: a query that it would guard otherwise is refused.

**Test.** `a_later_declaration_holds_for_its_column_under_any_name` and the two after it, in `judge/tests/policy/declarations.rs`.

**Cost.** If a change names another column as a table's patient, older snapshots of that table cannot be queried under the policy.
