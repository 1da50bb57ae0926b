# S4. A declaration was accepted and dropped

**How it showed.** `hiv BOOLEAN COMMENT 'trefoil: sensitive'` and `COMMENT ON TABLE labs IS 'trefoil: sensitive'` loaded, and self-service read the
column.

**Cause.** Only a `COMMENT ON COLUMN` that began with the prefix was looked at.

**Fix.** A table can be declared sensitive. Any other use of the prefix, and a second declaration in one comment, is refused by `network draft`, `dev
up` and `dev alter`. A schema that is already stored still parses, and the tables that such a comment could mean are sensitive.

**Test.** `a_declaration_is_honoured_or_refused` in `schema/tests/ddl.rs`, and `a_sensitive_table_needs_a_steward` in
`judge/tests/policy/declarations.rs`.

**Cost.** A network with such a comment loses self-service on that table, and must mend the comment in its next network file.
